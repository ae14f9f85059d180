"""The rows of views that have left the tallies, compressed by window. See `journal/memory-of-views.md`.

A key takes 120 to 160 bytes in a tally, and about a tenth of that here. A window may lie partly here and partly in the
tallies, since rows only add up.
"""

from collections.abc import Iterator
from functools import cached_property, lru_cache

import msgspec
import zstandard
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from kestrel.counting import _native
from kestrel.counting.cells import Cells
from kestrel.counting.spaces import Space
from kestrel.counting.text import utf8
from kestrel.settings import END_OF_TIME

View = dict[Space, _native.Tally]
_QUICK = zstandard.ZstdCompressionParameters(strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=8, window_log=17)
_KEYS_FOR_A_WINDOW = 40
"""Packing a window takes as long as packing this many more keys."""


class _Piece(Struct, array_like=True, gc=False):
    space: Space
    sizes: tuple[int, int]
    """Of the counts and the second rows, which precede the names."""
    packed: memoryview

    def cells(self, zstd: zstandard.ZstdDecompressor) -> dict[Space, Cells]:
        data, middle, end = zstd.decompress(self.packed), self.sizes[0], sum(self.sizes)
        names, rows = data[end:], {self.space: data[:middle], self.space.second: data[middle:end]}
        return {space: Cells(names, counts, space.code) for space, counts in rows.items() if counts}

    @property
    def spaces(self) -> tuple[Space, ...]:
        return (self.space, self.space.second) if self.sizes[1] else (self.space,)


class _Window(Struct, array_like=True, frozen=True, gc=False):
    keys: int
    """In all its pieces, which may repeat each other's."""
    distinct: int
    """It has at least this many."""
    digest: int
    pieces: bytes


class _Minute(Struct, array_like=True):
    view: str
    minute: int
    windows: dict[bytes, _Window]


_encode = msgspec.msgpack.encode
_decode_pieces = msgspec.msgpack.Decoder(list[_Piece]).decode
_split_pieces = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode
_EMPTY = _Window(0, 0, 0, _encode([]))


@lru_cache(maxsize=1024)
def weight(space: Space) -> int:
    """What a tally's digest is multiplied by, so that no row passes for one of another space."""
    return xxh3_64_intdigest(space.prefix) | 1


class Shelf:
    def __init__(self, most_keys: int) -> None:
        self.most_keys = most_keys
        self._minutes: dict[tuple[str, int], dict[bytes, _Window]] = {}
        self._arriving: dict[tuple[str, int], tuple[View, dict[bytes, None]]] = {}
        """Tallies that nothing is added to any more, and the advertisers whose windows are still to be packed."""

    @cached_property
    def _zstd(self) -> tuple[zstandard.ZstdCompressor, zstandard.ZstdDecompressor]:
        return zstandard.ZstdCompressor(compression_params=_QUICK), zstandard.ZstdDecompressor()

    def __bool__(self) -> bool:
        return bool(self._minutes or self._arriving)

    @property
    def is_packing(self) -> bool:
        return bool(self._arriving)

    def receive(self, view: str, tallies: View) -> None:
        """Not while it `is_packing`."""
        for minute, _, names in (each for tally in tallies.values() for each in tally.changed(0, END_OF_TIME, None, 0)):
            self._arriving.setdefault((view, minute), (tallies, {}))[1].update(dict.fromkeys(map(utf8, names)))

    def pack(self, keys: int) -> list[tuple[str, int, bytes]]:
        """Packs about that many. Returns the windows that may have overflowed, and are worth adding up to find out."""
        doubtful = []
        while keys > 0 and self._arriving:
            (view, minute), (_, advertisers) = next(iter(self._arriving.items()))
            if not advertisers:
                del self._arriving[view, minute]
                continue
            keys -= self._pack(view, minute, advertiser := advertisers.popitem()[0]) + _KEYS_FOR_A_WINDOW
            window = self._minutes[view, minute][advertiser]
            if window.keys > max(self.most_keys, 2 * window.distinct):
                doubtful.append((view, minute, advertiser))
        return doubtful

    def _pack(self, view: str, minute: int, advertiser: bytes) -> int:
        windows, scope = self._minutes.setdefault((view, minute), {}), (advertiser, minute, minute + 1, None)
        old, keys, has_overflowed = windows.get(advertiser, _EMPTY), 0, False
        digest, pieces = old.digest, list[object](_split_pieces(old.pieces))
        for space, tally in self._arriving[view, minute][0].items():
            for _, names, counts in tally.cells(*scope, True):
                seconds = b"".join([each[2] for each in tally.cells(*scope, False, True)])
                pieces.append((space, (len(counts), len(seconds)), self._zstd[0].compress(counts + seconds + names)))
                digest += weight(space) * tally.digest(minute, minute + 1, advertiser)
                keys = max(keys, tally.size(*scope[:3]))
                has_overflowed |= Cells(names, counts).is_nameless
        total = old.keys + keys + has_overflowed * 2 * self.most_keys
        windows[advertiser] = _Window(total, max(old.distinct, keys), digest % 2**63, _encode(pieces))
        return keys

    def _windows(self, view: str, minute: int, only: bytes | None = None) -> dict[bytes, _Window]:
        """With those that were still to be packed, or just that advertiser's."""
        _, waiting = self._arriving.get((view, minute), (None, {}))
        for advertiser in [*waiting] if only is None else waiting.keys() & (only,):
            del waiting[advertiser]
            self._pack(view, minute, advertiser)
        return self._minutes.get((view, minute), {})

    def minutes(self, start: int, end: int) -> list[tuple[str, int]]:
        """Each view and minute that it has rows of."""
        return [each for each in self._minutes | self._arriving if start <= each[1] < end]

    def sizes(self, view: str, minute: int) -> dict[bytes, int]:
        """By advertiser, a bound on its keys."""
        return {advertiser: window.keys for advertiser, window in self._windows(view, minute).items()}

    def size(self, view: str, minute: int, advertiser: bytes) -> int:
        packed, waiting = self._as_it_lies(view, minute, advertiser)
        return packed.keys + max((tally.size(advertiser, minute, minute + 1) for tally in waiting.values()), default=0)

    def peek(self, view: str, minute: int, advertiser: bytes) -> tuple[bytes, View]:
        """A window's pieces, for `unpack`, and the tallies with the rows that are still to be packed."""
        packed, waiting = self._as_it_lies(view, minute, advertiser)
        return packed.pieces, waiting

    def _as_it_lies(self, view: str, minute: int, advertiser: bytes) -> tuple[_Window, View]:
        tallies, waiting = self._arriving.get((view, minute), ({}, {}))
        return self._minutes.get((view, minute), {}).get(advertiser, _EMPTY), tallies if advertiser in waiting else {}

    def spaces(self, view: str, minute: int) -> set[Space]:
        pieces = (piece for each in self._windows(view, minute).values() for piece in _decode_pieces(each.pieces))
        return {space for piece in pieces for space in piece.spaces}

    def read(self, space: Space, minute: int, advertiser: bytes) -> list[Cells]:
        pieces = _decode_pieces(self._windows(space.view, minute, advertiser).get(advertiser, _EMPTY).pieces)
        return [piece.cells(self._zstd[1])[space] for piece in pieces if space in piece.spaces]

    def remove(self, view: str, minute: int, advertiser: bytes) -> dict[Space, list[Cells]]:
        return self.unpack(self._windows(view, minute, advertiser).pop(advertiser, _EMPTY).pieces)

    def unpack(self, pieces: bytes) -> dict[Space, list[Cells]]:
        found: dict[Space, list[Cells]] = {}
        for piece in _decode_pieces(pieces):
            for space, cells in piece.cells(self._zstd[1]).items():
                found.setdefault(space, []).append(cells)
        return found

    def digest(self, start: int, end: int) -> int:
        return sum(window.digest for each in self.minutes(start, end) for window in self._windows(*each).values())

    def export(self, start: int) -> Iterator[tuple[int, bytes]]:
        """For `load`, with each part's minute."""
        for view, minute in self.minutes(start, END_OF_TIME):
            yield minute, _encode(_Minute(view, minute, self._windows(view, minute)))

    def load(self, exported: bytes | memoryview) -> None:
        """It must have nothing of that view and minute."""
        part = msgspec.msgpack.decode(exported, type=_Minute)
        self._minutes[part.view, part.minute] = part.windows

    def take(self, other: "Shelf", until: int) -> None:
        """Takes the other's minutes before `until`, where it must have none of its own."""
        self._minutes |= {each: other._windows(*each) for each in other.minutes(0, until)}
        other.forget(until)

    def forget(self, until: int) -> None:
        for each in self.minutes(0, until):
            self._minutes.pop(each, None)
            self._arriving.pop(each, None)

    @property
    def memory_bytes(self) -> int:
        arriving = {tally for tallies, _ in self._arriving.values() for tally in tallies.values()}
        packed = sum(len(window.pieces) for windows in self._minutes.values() for window in windows.values())
        return packed + sum(tally.memory_bytes() for tally in arriving)
