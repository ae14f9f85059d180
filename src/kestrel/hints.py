"""How a gateway tells its clients that other gateways are better: in an answer's head, and as a line of a stream."""

AVOID_HEADER = "Kestrel-Avoid"
AVOID_COMMENT = b": avoid"
