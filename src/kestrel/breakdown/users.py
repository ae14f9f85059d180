"""Counts different users exactly, in bounded memory. Runs in workers.

A *pair* is two words: 104 bits of a user's hash, and then a cell. Two of 100 million users share those bits in under
one of 10**15 answers. The top byte of the first word is the pair's *slice*. Tasks send their different pairs to the
gateway, which appends each slice to a file. A user's pairs all meet in one file, so each file is counted by itself.
If the files grow too large, the higher slices wait for another pass.
"""

import contextlib
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kestrel import limits
from kestrel.archive._kernels import different_pairs, user_pairs
from kestrel.archive.series import Integers
from kestrel.counting.text import Mask, Text
from kestrel.errors import Unavailable
from kestrel.storage.store import FileStore

SLICES = 256
PAIR_BYTES = 16
_CELL = 2**24 - 1

Slices = tuple[int, int]
"""A half-open range."""


class Pairs:
    """One task's. If they grow too many, it keeps only the lower slices."""

    def __init__(self, slices: Slices) -> None:
        self._low, until = slices
        self._slices: list[list[bytes]] = [[] for _ in range(until)]
        self._held_bytes, self._most_bytes = 0, limits.USERS_IN_TASK * PAIR_BYTES

    def add(self, users: Text, cells: NDArray[np.int32], where: Mask) -> None:
        found = user_pairs(users, cells, where, self._low, len(self._slices))
        for pieces, pairs in zip(self._slices, found, strict=False):
            pieces.append(pairs)
        self._held_bytes += sum(map(len, found))
        if self._held_bytes > 2 * self._most_bytes:
            self.result()

    def result(self) -> list[bytes]:
        """The pairs of each slice from the first on, for as far as they are whole."""
        for pieces in self._slices:
            pieces[:] = [different_pairs(b"".join(pieces))]
        sizes = [*accumulate(len(pairs) for (pairs,) in self._slices)]
        del self._slices[max(self._low + 1, bisect_right(sizes, self._most_bytes)) :]
        self._held_bytes = sizes[len(self._slices) - 1]
        return [pairs for (pairs,) in self._slices]


@contextlib.contextmanager
def _on_disk() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise Unavailable(f"the gateway can't keep the users on its disk ({error.strerror}); try another") from error


def append(store: FileStore, folder: Path, slices: Sequence[bytes]) -> None:
    with _on_disk():
        for number, pairs in enumerate(slices):
            if pairs:
                with (folder / str(number)).open("ab") as file:
                    file.write(pairs)


def _take(folder: Path, number: int) -> bytes:
    """A slice's different pairs. Its file is deleted."""
    if not (path := folder / str(number)).exists():
        return b""
    pairs = path.read_bytes()
    path.unlink()
    return different_pairs(pairs)


def shrink(store: FileStore, folder: Path, slices: Slices, most: int) -> tuple[int, int]:
    """Drops repeated pairs, and the slices that don't fit. Returns how many pairs are left, and `until`."""
    held, until = 0, slices[1]
    with _on_disk():
        for number in range(*slices):
            if number < until and held + len(pairs := _take(folder, number)) // PAIR_BYTES <= most:
                held += (folder / str(number)).write_bytes(pairs) // PAIR_BYTES
            else:
                until = min(until, number)
                (folder / str(number)).unlink(missing_ok=True)
    return held, until


def count(store: FileStore, folder: Path, slices: Slices, width: int, before: Integers) -> Integers:
    """Adds each cell's users to `before`. In place of `other`, a window gets the users of all its cells."""
    # `before` has been unpickled, and with that copy of its dtype `np.add.at` would take thirty times as long.
    rows, windows = np.zeros(len(before), np.int64), np.zeros(len(before) // width, np.int64)
    with _on_disk():
        for number in range(*slices):
            words = np.frombuffer(_take(folder, number), np.int64).copy()
            np.add.at(rows, cells := words[1::2] & _CELL, 1)
            words[1::2] ^= cells ^ cells // width
            np.add.at(windows, np.frombuffer(different_pairs(words), np.int64)[1::2] & _CELL, 1)
    rows[width - 1 :: width] = windows
    return np.asarray(before + rows)
