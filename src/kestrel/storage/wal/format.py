"""The bytes of the log's files. `docs/storage.md` describes them. No I/O."""

import re
import secrets
import struct
from bisect import bisect_right
from enum import IntEnum
from operator import itemgetter
from typing import NamedTuple

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from kestrel.errors import Damaged
from kestrel.log.entry import Entry, Snapshot
from kestrel.log.route import Route

MAGIC = b"KWAL"
VERSION = 1
MARK_NAME = "synced"
MARK_VERSION = 2
"""A mark of version 1 has the same fields, but was not synced before its batch was acknowledged."""
MIRROR_AT = 4096
"""From level 8 on, the mark is repeated here, in another sector. Either copy covers all that was acknowledged."""

_FIELDS = struct.Struct("<4sBB?xIIQQQQqQ")
_CHECKSUM = struct.Struct("<Q")
HEADER_BYTES = _FIELDS.size + _CHECKSUM.size
_MARK = struct.Struct("<4sBxxxQQ")
_BLOCK_BYTES = 4096
_NO_END = 2**63
_FILE_NAME = re.compile(r"(\d{12})-([0-9a-f]{16})\.wal", re.ASCII)


class UnknownFormat(Exception):
    """Intact bytes from another release. They must not be taken for damage, and cut off."""


class Kind(IntEnum):
    EVENTS = 1
    CONTROL = 2
    HEAD = 3
    MANIFEST = 4


class Segment(Struct, eq=False, gc=False):
    """One file. Its salt goes into every checksum, so that no event's text can pass for a frame."""

    number: int
    salt: int
    size: int = 0
    entries: int = 0
    """How many of its entries some log still holds."""
    direct: bool = False
    """This process writes it past the page cache. Readers must bypass the cache too, or they could fill it wrongly."""
    live_bytes: int = 0
    """The size of the entries that some log still holds, apart from remnants."""

    @classmethod
    def new(cls, number: int, direct: bool = False) -> "Segment":
        return cls(number, secrets.randbits(64), direct=direct)

    @classmethod
    def named(cls, name: str) -> "Segment | None":
        match = _FILE_NAME.fullmatch(name)
        return cls(int(match[1]), int(match[2], 16)) if match else None

    @property
    def name(self) -> str:
        return f"{self.number:012}-{self.salt:016x}.wal"


class Slot(Struct, eq=False, gc=False):
    """Where an entry's frame lies. `entry` is kept until it is written, and then for as long as it is recent."""

    position: int
    last: int
    time: int
    segment: Segment
    offset: int
    size: int
    entry: Entry | None = None
    carried: bool = False


class Head(Struct):
    """All of a partition's state besides its entries. The latest one stands alone: no older frame changes it."""

    runs: list[tuple[int, int]]
    """(first position, run). An entry belongs to the log only if it carries the run that covers its position.

    Every cut starts a run with a new random number, so cancelled entries stay cancelled wherever they still lie.
    """
    term: int = 0
    last: int = 0
    snapshot: Snapshot | None = None
    damaged: bool = False
    dropped: bool = False
    held: int | None = None
    """Where the log ended before it was damaged, if that is known."""
    ended: tuple[str, ...] = ()
    """The replica's runs that stopped cleanly."""
    remnant: tuple[tuple[int, int, int], ...] = ()
    """(first position, end, run) of the entries that were set aside. They are still part of this term's log."""
    route: Route | None = None
    """The one under which it entered the term. A node's copy of the metadata may be a moment behind."""
    torn: bool = False
    """It was recovered by a mark of version 1, so the loss of its last batch would have passed for a torn write."""
    garbled: bool = False
    """Only in old folders: a last batch with wrong bytes was cut off. Recovery turns this into `damaged`."""

    @classmethod
    def blank(cls, damaged: bool = False, dropped: bool = False) -> "Head":
        return cls([(1, secrets.randbits(64))], damaged=damaged, dropped=dropped)

    @property
    def base(self) -> int:
        return self.snapshot.base if self.snapshot else 0

    def run_at(self, position: int) -> int:
        return self.runs[bisect_right(self.runs, position, key=itemgetter(0)) - 1][1]

    def damage(self, held: int | None) -> None:
        """What an earlier damage took stays missing too."""
        earlier = self.held if self.damaged else 0
        self.damaged, self.held = True, None if held is None or earlier is None else max(held, earlier)

    def set_aside(self, keep: int) -> None:
        """A cut for damage, after which recovery still finds the entries beyond it."""
        ends = [*(start for start, _ in self.runs[1:]), _NO_END]
        spans = ((max(start, keep + 1), end, run) for (start, run), end in zip(self.runs, ends, strict=True))
        self.remnant += tuple(span for span in spans if span[0] < span[1])
        self.cut(keep)

    def cut(self, keep: int) -> None:
        self.runs = [*(run for run in self.runs if run[0] <= keep), (keep + 1, secrets.randbits(64))]
        self.last = keep


class Manifest(Struct):
    """What must be on disk, so that a missing or shortened file is noticed."""

    sizes: dict[int, int]
    """Of the earlier files that are still needed, by number."""
    partitions: list[int]


class Mark(NamedTuple):
    """The log was synced up to this offset of this file. Nothing beyond it has been acknowledged."""

    number: int
    offset: int
    version: int = MARK_VERSION


class Frame(NamedTuple):
    kind: int
    partition: int
    durable: int
    """Its file was synced up to this offset before the frame was written."""
    run: int
    position: int
    records: int
    time: int
    body: memoryview
    carried: bool
    """It is a copy of an older entry, so its place says nothing about where its log ended then."""

    @property
    def size(self) -> int:
        return HEADER_BYTES + len(self.body)


class Scanned(NamedTuple):
    """Each by its offset in the file."""

    frames: dict[int, Frame]
    thinned: dict[int, Frame]
    """Entries whose bodies may have been given up. If their log still needs them, that is damage."""
    holes: list[int]
    """Where something else begins."""


def pack_header(
    segment: Segment,
    kind: Kind,
    partition: int,
    durable: int,
    body: bytes | memoryview,
    *entry_fields: int,
    carried: bool = False,
) -> bytes:
    """For a frame at the segment's end. `entry_fields` are an entry's run, position, count and time."""
    entry_fields, checksum = entry_fields or (0, 0, 0, 0), xxh3_64_intdigest(body)
    fields = _FIELDS.pack(MAGIC, VERSION, kind, carried, partition, len(body), durable, *entry_fields, checksum)
    return fields + _CHECKSUM.pack(xxh3_64_intdigest(fields, segment.salt ^ segment.size))


def unpack(data: memoryview, salt: int, offset: int) -> Frame | None:
    """The frame at the start of `data`, which was read at `offset`, if it is whole and intact."""
    frame, is_intact = _unpack(data, salt, offset)
    return frame if is_intact else None


def _unpack(data: memoryview, salt: int, offset: int) -> tuple[Frame | None, bool]:
    """The frame if it is whole and its header intact, and whether its body is intact too."""
    if len(data) < HEADER_BYTES:
        return None, False
    if _CHECKSUM.unpack_from(data, _FIELDS.size)[0] != xxh3_64_intdigest(data[: _FIELDS.size], salt ^ offset):
        return None, False
    fields = _FIELDS.unpack_from(data)
    _, version, kind, carried, partition, length, durable, run, position, count, time, checksum = fields
    if version != VERSION:
        raise UnknownFormat(f"log format {version} is unknown to this release; upgrade the node")
    body = data[HEADER_BYTES : HEADER_BYTES + length]
    if len(body) != length:
        return None, False
    frame = Frame(kind, partition, durable, run, position, count, time, body, carried)
    return frame, xxh3_64_intdigest(body) == checksum


def thinned_range(offset: int, size: int) -> range:
    """The bytes that thinning takes from a frame: the whole blocks within its body."""
    return range(
        -(-(offset + HEADER_BYTES) // _BLOCK_BYTES) * _BLOCK_BYTES, (offset + size) // _BLOCK_BYTES * _BLOCK_BYTES
    )


def scan(data: bytes, salt: int) -> Scanned:
    """A whole file."""
    found, view, offset, expected = Scanned({}, {}, []), memoryview(data), 0, 0
    while 0 <= offset < len(data):
        frame, is_intact = _unpack(view[offset:], salt, offset)
        if frame and (is_intact or _may_be_thinned(data, offset, frame)):
            (found.frames if is_intact else found.thinned)[offset] = frame
            offset = expected = offset + frame.size
        else:
            if offset == expected:
                found.holes.append(offset)
            offset = data.find(MAGIC, offset + 1)
    return found


def _may_be_thinned(data: bytes, offset: int, frame: Frame) -> bool:
    """After a power cut, only some of its blocks may be gone."""
    blocks, zeros = thinned_range(offset, frame.size)[::_BLOCK_BYTES], bytes(_BLOCK_BYTES)
    return frame.kind == Kind.EVENTS and any(data.startswith(zeros, block) for block in blocks)


def unpack_entry(data: memoryview, segment: Segment, offset: int) -> Entry:
    frame = unpack(data, segment.salt, offset)
    if frame is None:
        raise Damaged(f"the log file {segment.name} fails its checksum at byte {offset}")
    return Entry(frame.position, frame.records, frame.time, frame.kind == Kind.EVENTS, frame.body)


def pack_mark(number: int, offset: int, is_mirrored: bool = False) -> bytes:
    fields = _MARK.pack(MAGIC, MARK_VERSION, number, offset)
    mark = fields + _CHECKSUM.pack(xxh3_64_intdigest(fields))
    return mark.ljust(MIRROR_AT, b"\0") + mark if is_mirrored else mark


def unpack_mark(data: bytes) -> Mark | None:
    """None if it is missing or damaged, and so is its mirror. A power cut may leave either of them a commit behind."""
    return max(filter(None, map(_unpack_one_mark, (data, data[MIRROR_AT:]))), default=None)


def _unpack_one_mark(data: bytes) -> Mark | None:
    fields, checksum = data[: _MARK.size], data[_MARK.size : _MARK.size + _CHECKSUM.size]
    if checksum != _CHECKSUM.pack(xxh3_64_intdigest(fields)):
        return None
    _, version, number, offset = _MARK.unpack(fields)
    if version > MARK_VERSION:
        raise UnknownFormat(f"version {version} of the log's mark is unknown to this release; upgrade the node")
    return Mark(number, offset, version)
