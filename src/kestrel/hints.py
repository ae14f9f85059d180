"""How a gateway tells its clients that other gateways are better: in an answer's head, and as a line of a stream."""

AVOID_HEADER = "Kestrel-Avoid"
AVOID_COMMENT = b": avoid"
VERSION_HEADER = "If-Version"
"""An operator's write takes effect only if what it changes is at this version. If not, it gets 412 with the version."""
ASK_VERSION = "?"
"""Nothing is at this version."""
