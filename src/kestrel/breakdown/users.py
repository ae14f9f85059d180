"""Counts different users exactly, in bounded memory. Runs in workers.

A *pair* is a cell and 104 bits of a user's hash. Among two billion users, two share those about once in 10**13 answers.
Tasks send their different pairs to the gateway, which appends each to one of 256 files by its hash. A user's pairs all
meet in one file, so each file is counted by itself. If the files grow too large, the higher ones wait for another pass.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kestrel import limits
from kestrel.archive.series import Integers
from kestrel.counting.text import UINT64, Keys, Mask, Text, hash_keys
from kestrel.errors import Unavailable
from kestrel.storage.store import FileStore

SLICES = 256
PAIR_BYTES = 16
_SLICE_SHIFT, _CELL_BITS = np.uint64(56), np.uint64(24)
_CELL = np.uint64(2**24 - 1)
_ODD = np.uint64(0x9E3779B97F4A7C15)

Slices = tuple[int, int]
"""A half-open range of the top bytes of users' hashes."""


def _move(pairs: Keys, cells: NDArray[np.uint64]) -> Keys:
    """Flips these bits of each pair's cell, which is also stirred into the word that pairs are sorted by."""
    pairs[:, 0] ^= (_stirred(old := pairs[:, 1] & _CELL)) ^ _stirred(old ^ cells)
    pairs[:, 1] ^= cells
    return pairs


def _stirred(cells: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """The top byte stays clear."""
    return cells * _ODD >> np.uint64(8)


def different(pairs: Keys) -> Keys:
    """In the order of their slices. It sorts one word for each: the start of its hash, and then its index."""
    bits = np.uint64(max(1, len(pairs) - 1).bit_length())
    words = pairs[:, 0] >> bits << bits
    words |= np.arange(len(pairs), dtype=UINT64)
    words.sort()
    pairs = pairs.take((words & np.uint64(2 ** int(bits) - 1)).view(np.int64), axis=0)
    words >>= bits
    is_new = _differs(pairs)
    if len(shared := words[1:][is_new[1:] & (words[1:] == words[:-1])]):  # Rarely, different pairs begin alike.
        rows = np.flatnonzero(np.isin(words, shared))
        pairs[rows] = pairs[rows][np.lexsort(pairs[rows].T[::-1])]
        is_new = _differs(pairs)
    return pairs.compress(is_new, axis=0)


def _differs(pairs: Keys) -> Mask:
    """From the one before."""
    is_new = np.ones(len(pairs), np.bool_)
    is_new[1:] = (pairs[1:] != pairs[:-1]).view(np.uint16).ravel()
    return is_new


def _bounds(pairs: Keys) -> list[int]:
    """Where each slice begins in the result of `different`, and where the last ends."""
    return [*(pairs[:, 0] >> _SLICE_SHIFT).searchsorted(np.arange(SLICES + 1, dtype=UINT64)).tolist()]


class Pairs:
    """One task's. If they grow too many, it keeps only the lower slices, and `until` says which."""

    def __init__(self, slices: Slices) -> None:
        self._low, self.until = slices
        self._parts = [np.empty((0, 2), UINT64)]
        self._held = 0

    def add(self, users: Text, cells: NDArray[np.int32], where: Mask) -> None:
        records = np.flatnonzero(where & (users.lengths() > 0)).astype(np.int32)
        pairs, own = hash_keys(users.take(records)), cells.take(records).astype(UINT64)
        if self.until - self._low < SLICES:
            slices = pairs[:, 0] >> _SLICE_SHIFT
            is_wanted = (slices >= self._low) & (slices < self.until)
            pairs, own = pairs.compress(is_wanted, axis=0), own[is_wanted]
        pairs[:, 0] ^= _stirred(own)
        pairs[:, 1] = pairs[:, 1] << _CELL_BITS | own
        self._parts.append(pairs)
        self._held += len(pairs)
        if self._held > 2 * limits.USERS_IN_TASK:
            self._settle()

    def result(self) -> bytes:
        return self._settle().tobytes()

    def _settle(self) -> Keys:
        pairs, self._parts = np.concatenate(self._parts), []
        if len(pairs := different(pairs)) > limits.USERS_IN_TASK:
            bounds = _bounds(pairs)
            self.until = max(self._low + 1, int(np.searchsorted(bounds, limits.USERS_IN_TASK, "right")) - 1)
            pairs = pairs[: bounds[self.until]]
        self._parts, self._held = [pairs], len(pairs)
        return pairs


@contextlib.contextmanager
def _on_disk() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise Unavailable(f"the gateway can't keep the users on its disk ({error.strerror}); try another") from error


def append(store: FileStore, folder: Path, result: bytes, until: int) -> int:
    """Keeps the pairs of the slices before `until`, and returns how many those are."""
    pairs = np.frombuffer(result, UINT64).reshape(-1, 2)
    bounds = _bounds(pairs)
    with _on_disk():
        for number in range(until):
            if bounds[number] < bounds[number + 1]:
                with (folder / str(number)).open("ab") as file:
                    file.write(pairs[bounds[number] : bounds[number + 1]].data)
    return bounds[until]


def _take(folder: Path, number: int) -> Keys:
    """A slice's different pairs. Its file is deleted."""
    if not (path := folder / str(number)).exists():
        return np.empty((0, 2), UINT64)
    pairs = np.fromfile(path, UINT64).reshape(-1, 2)
    path.unlink()
    return different(pairs)


def shrink(store: FileStore, folder: Path, slices: Slices, most: int) -> tuple[int, int]:
    """Drops repeated pairs, and the slices that don't fit. Returns how many pairs are left, and `until`."""
    held, until = 0, slices[1]
    with _on_disk():
        for number in range(*slices):
            if number < until and held + len(pairs := _take(folder, number)) <= most:
                pairs.tofile(folder / str(number))
                held += len(pairs)
            else:
                until = min(until, number)
                (folder / str(number)).unlink(missing_ok=True)
    return held, until


def count(store: FileStore, folder: Path, slices: Slices, width: int, before: Integers) -> Integers:
    """Adds each cell's users to `before`. In place of `other`, a window gets the users of all its cells."""
    users = before.copy()
    with _on_disk():
        for number in range(*slices):
            cells = (pairs := _take(folder, number))[:, 1] & _CELL
            whole = cells - cells % np.uint64(width) + np.uint64(width - 1)
            np.add.at(users, cells[cells != whole].view(np.int64), 1)
            np.add.at(users, (different(_move(pairs, cells ^ whole))[:, 1] & _CELL).view(np.int64), 1)
    return users
