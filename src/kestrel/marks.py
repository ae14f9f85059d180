"""A mark says how far some logs had come when a gateway acknowledged events. Senders keep marks as witnesses.

Its text is `m1.`, the content in Base64, a dot and a signature. The content is MessagePack: the cluster, the time, and
three numbers for each log. See `docs/marks.md`.
"""

import base64
from collections.abc import Mapping
from enum import StrEnum
from itertools import accumulate
from operator import itemgetter
from typing import Annotated, NamedTuple

import msgspec

from kestrel.errors import Invalid

CLUSTER_CHARACTERS = 12
MARKS_IN_CHECK = 256
_PREFIX = "m1."
_Number = Annotated[int, msgspec.Meta(ge=-(2**62), le=2**62)]
_decode = msgspec.msgpack.Decoder(tuple[bytes, _Number, list[_Number]]).decode


class Verdict(StrEnum):
    KEPT = "kept"
    LOST = "lost"
    FOREIGN = "foreign"
    """It is of an unrelated cluster, whose events don't belong in this one."""
    UNKNOWN = "unknown"
    """A partition did not answer, or an upgrade is not finished. Ask again later."""


class Place(NamedTuple):
    log: int
    run: int
    """The name of the log's history. It changes whenever positions may be used again. 0 below level 7."""
    position: int


class Mark(NamedTuple):
    cluster: str
    """The beginning of its id."""
    time: int
    """No entry that the mark names has a later log time."""
    places: list[Place]


def write(cluster: str, time: int, positions: Mapping[tuple[int, int], int]) -> str:
    """The text to sign. `positions` is by log and run. In the order of the positions, their differences are short."""
    numbers: list[int] = []
    last_log = last_position = 0
    for (log, run), position in sorted(positions.items(), key=itemgetter(1)):
        numbers += log - last_log, run, position - last_position
        last_log, last_position = log, position
    content = msgspec.msgpack.encode((bytes.fromhex(cluster[:CLUSTER_CHARACTERS]), time, numbers))
    return _PREFIX + base64.urlsafe_b64encode(content).rstrip(b"=").decode()


def read(text: str) -> Mark:
    """Doesn't check the signature."""
    try:
        if not text.startswith(_PREFIX):
            raise ValueError(f"it does not begin with {_PREFIX}")
        cluster, time, numbers = _decode(base64.urlsafe_b64decode(text.split(".")[1] + "=="))
        columns = zip(accumulate(numbers[::3]), numbers[1::3], accumulate(numbers[2::3]), strict=True)
        places = list(map(Place._make, columns))
        if not all(0 <= log < 2**62 and 0 < position < 2**62 for log, _, position in places):
            raise ValueError("a number is out of range")
    except ValueError as error:
        raise Invalid(f"{text[:40]!r} is not a mark from an answer to POST /v1/events: {error}") from None
    return Mark(cluster.hex(), time, places)
