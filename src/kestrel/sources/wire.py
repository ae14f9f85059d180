"""What a loader and `/v1/sources` say to each other. Only a source's name is plain text; the rest is hashed."""

from enum import IntEnum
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
KEY = np.dtype([("id", "<u8"), ("time", "<i8"), ("campaign", "<u4"), ("user", "<u4"), ("amount", "<f8")])
"""An event's time, the amount that its type sums or else NaN, and hashes of the rest."""
KEYS_IN_LOOKUP = 131_072
LOOKUP_S = 600.0
BEGUN_WITH_COPIES = "copied"
"""Among the flags of a source that was begun at level 7."""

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
    partitions: int = 0
    unrecorded: int = 0
    """Earlier events may have been imported by a release that recorded no sources."""
    forgotten: int = 0
    """Earlier events may belong to a source whose record was lost."""
    cluster: str = ""
    """Its id. A restored cluster has another, and may lack the source."""
    has_recovered: bool = False
    """Whether the other partitions had copies of their sources at the time of that loss, and have given them back."""

    def after(self, ms: int) -> "Answer":
        return replace(self, clock=self.clock + ms, oldest=self.oldest + ms, newest=self.newest + ms)


class Gap(Struct, frozen=True):
    """The minutes that a sum or view does not apply to."""

    flag: str
    """As it is declared."""
    type: str
    """Empty for a view."""
    minutes: list[tuple[int, int]]


class Barred(Struct, frozen=True):
    """The minutes whose events a partition rejects: those before its floor, and those around lost archives."""

    floor: int
    lost: list[tuple[int, int]]
    position: int = 0
    """The position at which the partition's log ends."""
    gaps: list[Gap] = []


class Question(Struct, frozen=True, forbid_unknown_fields=True):
    """Asks a partition whether it had these rows' ids, up to a position in its log."""

    partition: int
    through: Annotated[int, Meta(ge=0, lt=2**53)]
    advertisers: Annotated[list[str], Meta(max_length=KEYS_IN_LOOKUP)]
    keys: Annotated[bytes, Meta(min_length=1, max_length=KEYS_IN_LOOKUP * KEY.itemsize)]
    summed: Annotated[dict[str, tuple[str, ...]], Meta(max_length=256)] = {}
    """For each field, the types that sum it."""

    def __post_init__(self) -> None:
        times = np.frombuffer(self.keys, KEY)["time"]
        if times.min() < 0 or times.max() >= 2**TIME_BITS:
            raise ValueError("a key's time is out of range")


class Verdict(IntEnum):
    """How a row compares with the first event that has its id."""

    NEW = 0
    SAME = 1
    ALIKE = 2
    """Only its time or user differs."""
    OTHER = 3
    """Its campaign or amount differs."""


class Verdicts(Struct, frozen=True):
    rows: bytes
    """A `Verdict` for each of the first keys, and at least one. The others must be asked about again."""


_Short = Annotated[str, Meta(max_length=64)]


class Reading(Struct, frozen=True, forbid_unknown_fields=True):
    """How the times of a file with ids are read. The partition of its first event remembers that."""

    partition: int
    file: Digest
    """Of its first row, or of the row with its least id."""
    ways: Annotated[dict[_Short, _Short], Meta(max_length=4)]
    """Its time flags, and the time that they give one row."""
    first: Time
    last: Time
    replaces: bool = False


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
    """Not heeded: no record shows which rows of such a file count already."""
    apart_from: list[str] = []
    """Sources that hold other events than these, although these may have grown into their time."""
    new_times: dict[str, tuple[Time, Time]] = {}
    """By source, the first and last time of the rows that this claim takes. Without them, those may have any."""
    run: Digest = b""
    """Random, for each import."""
    frees: bool = False
    """It gives back new rows that the cluster has rejected. Only the `sole_run` knows that they were never saved."""
    homes: Annotated[dict[str, list[int]], levels.Since(7)] = {}
    """By source, the partitions of its rows. Without them, those may be any."""


def check_name(name: str) -> str:
    if not (name.strip() and len(name) <= NAME_CHARACTERS and min(name) >= " "):
        raise Invalid(f"a source's name has 1 to {NAME_CHARACTERS} characters, and no control ones; not {name[:60]!r}")
    return name
