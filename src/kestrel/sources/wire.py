"""What a loader and `/v1/sources` say to each other. Only a source's name is plain text; the rest is hashed."""

from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace

from kestrel import levels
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
KEY = np.dtype([("content", "<u8"), ("event", "<u8")])
"""The hashes of an event's main fields, without and with its id."""
KEYS_IN_LOOKUP = 65_536
PLACES_IN_LOOKUP = 4096
LOOKUP_S = 600.0

Place = tuple[str, int]
"""An advertiser and a minute."""
Digest = Annotated[bytes, Meta(max_length=32)]
Time = Annotated[int, Meta(ge=0, lt=2**TIME_BITS)]
Count = Annotated[int, Meta(ge=1, lt=2**40)]


class Fingerprint(Struct, frozen=True, forbid_unknown_fields=True):
    """Of the rows that an import may have sent. They can never change. No other row has been saved."""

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
    partitions: Annotated[int, levels.Since(6)] = 0
    """0 until they answer with `Barred` and `Matches`."""
    unrecorded: Annotated[int, levels.Since(6)] = 0
    """Earlier events may have been imported by a release that recorded no sources."""
    forgotten: Annotated[int, levels.Since(6)] = 0
    """Earlier events may belong to a source whose record was lost."""
    cluster: Annotated[str, levels.Since(6)] = ""
    """Its id. A restored cluster has another, and may lack the source."""

    def after(self, ms: int) -> "Answer":
        return replace(self, clock=self.clock + ms, oldest=self.oldest + ms, newest=self.newest + ms)


class Barred(Struct, frozen=True):
    """The minutes whose events a partition rejects: those before its floor, and those around lost archives."""

    floor: int
    lost: list[tuple[int, int]]


class Lookup(Struct, frozen=True, forbid_unknown_fields=True):
    """Asks about the logged events that have made ids."""

    places: Annotated[list[tuple[str, Time]], Meta(min_length=1, max_length=PLACES_IN_LOOKUP)]
    """Of one partition."""
    keys: Annotated[bytes, Meta(min_length=1, max_length=KEYS_IN_LOOKUP * KEY.itemsize)]
    salt: Annotated[str, Meta(pattern=r"^([0-9a-f]{16})?\Z")] = ""
    """As it ends their ids. If it is empty, they may have any."""

    def __post_init__(self) -> None:
        if len(self.keys) % KEY.itemsize:
            raise ValueError(f"each key has {KEY.itemsize} bytes")


class Matches(Struct, frozen=True):
    logged: bytes
    """For each key, whether the log has that event."""
    counts: bytes
    """And in 32 bits, under how many ids it has that content."""
    has_made_ids: bool
    """Whether it has any such event for these advertisers in these minutes."""


class Source(Struct, frozen=True, forbid_unknown_fields=True):
    """As it is sent and stored."""

    fingerprint: Fingerprint
    first: Time
    last: Time
    spans: bytes = b""
    """An array of `SPAN`. If it is empty, the span from `first` to `last` stands for every advertiser."""
    format: Literal[1] = 1
    grew_into: Annotated[tuple[str, ...], levels.Since(6)] = ()
    """The sources that it has grown into or past, which its later rows must still avoid. The cluster sets this."""
    sole_run: Annotated[Digest, levels.Since(6)] = b""
    """And this: the import that made this version, until another claims it too and so may send its new rows."""

    def __post_init__(self) -> None:
        spans = np.frombuffer(self.spans, SPAN)
        if not (
            (self.first <= spans["first"]) & (spans["first"] <= spans["last"]) & (spans["last"] <= self.last)
        ).all():
            raise ValueError("every span must lie between first and last")


class Claim(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """All the files of one command. It is recorded whole or not at all."""

    sources: Annotated[dict[str, Source], Meta(max_length=SOURCES_IN_COMMAND)]
    imported_before: bool = False
    apart_from: Annotated[list[str], levels.Since(6)] = []
    """Sources that hold other events than these, although these may have grown into their time."""
    new_times: Annotated[dict[str, tuple[Time, Time]], levels.Since(6)] = {}
    """By source, the first and last time of the rows that this claim takes. Without them, those may have any."""
    run: Annotated[Digest, levels.Since(6)] = b""
    """Random, for each import."""
    frees: Annotated[bool, levels.Since(6)] = False
    """It gives back new rows that the cluster has rejected. Only the `sole_run` knows that they were never saved."""


def check_name(name: str) -> str:
    if not (name.strip() and len(name) <= NAME_CHARACTERS and min(name) >= " "):
        raise Invalid(f"a source's name has 1 to {NAME_CHARACTERS} characters, and no control ones; not {name[:60]!r}")
    return name
