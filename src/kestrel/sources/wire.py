"""What a loader and `/v1/sources` say to each other. Only a source's name is plain text; the rest is hashed."""

from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct

from kestrel.errors import Invalid
from kestrel.limits import MIB

PARTITION = 0
"""Its timeline holds the sources."""
NAME_CHARACTERS = 512
SOURCES_IN_COMMAND = 10_000
BLOCKS = 16
"""A source's rows are cut into this many blocks, so that an error can say where a file differs."""
REJECTED_BYTES = MIB
TIME_BITS = 44
"""Enough for any event's time."""
SPAN = np.dtype([("advertiser", "<u8"), ("first", "<u8"), ("last", "<u8")])
"""The hash of an advertiser, and the times of its first and last event."""

Digest = Annotated[bytes, Meta(max_length=32)]
Time = Annotated[int, Meta(ge=0, lt=2**TIME_BITS)]
Count = Annotated[int, Meta(ge=1, lt=2**40)]


class Fingerprint(Struct, frozen=True, forbid_unknown_fields=True):
    """Of the rows that an import may have sent. They can never change. No other row has been sent."""

    version: Count
    """It rises by one with each change."""
    first_rows: Annotated[tuple[Digest, ...], Meta(min_length=1, max_length=2)]
    """The first row that the source began with, from which its ids are made. Then the mended one, if there is one."""
    salt: Digest
    flags: Annotated[dict[Annotated[str, Meta(max_length=32)], Digest], Meta(max_length=32)]
    """The mapping flags that were given. Keys without dashes hold what else the loader notes, such as the header."""
    rows: Count
    """Rejected ones included."""
    rejected: Annotated[bytes, Meta(max_length=REJECTED_BYTES)]
    """A bit for each row, compressed with zlib."""
    blocks: Annotated[bytes, Meta(min_length=8 * BLOCKS, max_length=8 * BLOCKS)]
    """For each block, a digest of its rows and of where their events count."""
    events: Digest
    """Of the whole events. It shows whether other flags change them."""


class Answer(Struct, frozen=True):
    source: Fingerprint | None
    clock: int
    oldest: int
    newest: int
    """The cluster now takes events from `oldest` to `newest`. The loader rejects others, so that they can be mended."""

    def after(self, milliseconds: int) -> "Answer":
        return Answer(self.source, *(time + milliseconds for time in (self.clock, self.oldest, self.newest)))


class Source(Struct, frozen=True, forbid_unknown_fields=True):
    """As it is sent and stored."""

    fingerprint: Fingerprint
    first: Time
    last: Time
    spans: bytes = b""
    """An array of `SPAN`. If it is empty, the span from `first` to `last` stands for every advertiser."""
    format: Literal[1] = 1

    def __post_init__(self) -> None:
        spans = np.frombuffer(self.spans, SPAN)
        if not (
            (self.first <= spans["first"]) & (spans["first"] <= spans["last"]) & (spans["last"] <= self.last)
        ).all():
            raise ValueError("every span must lie between first and last")


class Claim(Struct, frozen=True, forbid_unknown_fields=True):
    """All the files of one command. It is recorded whole or not at all."""

    sources: Annotated[dict[str, Source], Meta(max_length=SOURCES_IN_COMMAND)]
    imported_before: bool = False


def check_name(name: str) -> str:
    if not (name.strip() and len(name) <= NAME_CHARACTERS and min(name) >= " "):
        raise Invalid(f"a source's name has 1 to {NAME_CHARACTERS} characters, and no control ones; not {name[:60]!r}")
    return name
