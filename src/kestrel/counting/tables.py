"""Rows of counts as Arrow columns: out of a tally or the shelf, joined across spaces, and split up again."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from kestrel.counting import _native
from kestrel.counting.cells import NAME_END, Cells
from kestrel.counting.spaces import CAMPAIGNS, COUNT_NAMES, Space, split_space
from kestrel.counting.text import BOOL, INT32, INT64, UINT8, Mask, Text

COLUMNS = ["advertiser", "campaign", "minute", *COUNT_NAMES]
WIDTH = len(COUNT_NAMES)
_PREFIXED = r"(?s)^(?P<prefix>(?:\xf8[^/]*/[^/]*/[^/]*/)?)(?P<name>.*)$"
"""`split_space`, for a whole column."""

Part = tuple[Space, list[Any]]
"""Some of a space's rows as `COLUMNS`, of which the first two are dictionaries."""


def exported(space: Space, tally: _native.Tally, start: int, end: int) -> Iterator[Part]:
    """The rows of the space, and then its second rows, if it has any."""
    advertisers, campaigns, minutes, counts = tally.export(start, end)
    names = [
        pa.DictionaryArray.from_arrays(
            np.frombuffer(codes, INT32),
            pa.Array.from_buffers(pa.string(), values, [None, pa.py_buffer(bounds), pa.py_buffer(data)]),
            safe=False,
        )
        for data, bounds, values, codes in (advertisers, campaigns)
    ]
    minute = np.frombuffer(minutes, INT32)
    measures = np.frombuffer(counts, INT64).reshape(-1 if len(minute) else WIDTH, len(minute))
    yield space, [*names, minute, *measures[:WIDTH]]
    if len(rows := np.flatnonzero(measures[WIDTH:].any(axis=0))):
        yield space.second, [each.take(rows) for each in (*names, minute, *measures[WIDTH:])]


def names_of(cells: Sequence[Cells]) -> Text:
    data = b"".join([each.names for each in cells])
    ends = (np.frombuffer(data, UINT8) == NAME_END[0]).nonzero()[0]
    bounds = np.zeros(2 * len(ends) + 1, INT32)
    bounds[1::2], bounds[2::2] = ends, ends + 1
    return Text(data, bounds, 0, 2, len(ends))


def measures_of(cells: Sequence[Cells]) -> np.ndarray:
    """The four of each name. There must be cells, and they must be of one space."""
    return np.frombuffer(b"".join([each.counts for each in cells]), cells[0].code).astype(INT64).reshape(-1, WIDTH)


def from_windows(space: Space, windows: Sequence[tuple[bytes, int, Cells]]) -> list[Any]:
    """The columns of some advertisers' minutes."""
    advertisers, minutes, cells = zip(*windows, strict=True)
    measures = measures_of(cells)
    window = np.arange(len(cells)).repeat(
        [len(each.counts) // (WIDTH * np.dtype(space.code).itemsize) for each in cells]
    )
    names = names_of(cells)
    if space.is_second:
        rows = (measures[:, 0] | measures[:, 1] | measures[:, 2] | measures[:, 3]).nonzero()[0]
        measures, window, names = measures.take(rows, axis=0), window.take(rows), names.take(rows.astype(INT32))
    advertiser = pa.array(advertisers, pa.binary()).view(pa.string()).dictionary_encode().take(window)
    return [
        advertiser,
        names.to_arrow().fill_null("").dictionary_encode(),
        np.array(minutes, INT32).take(window),
        *measures.T,
    ]


def as_table(space: Space, columns: list[Any]) -> pa.Table:
    """Its advertisers begin with the space's prefix."""
    return pa.table([_prefixed(space, columns[0]), *columns[1:]], names=COLUMNS)


def _prefixed(space: Space, advertisers: pa.DictionaryArray) -> pa.DictionaryArray:
    import pyarrow.compute as pc  # Slow to import, and only workers and nodes get here.

    names = pc.binary_join_element_wise(space.prefix, advertisers.dictionary.view(pa.binary()), b"")
    return pa.DictionaryArray.from_arrays(advertisers.indices, names, safe=False)


def joined(parts: list[Part]) -> list[Any]:
    """The columns of several spaces as one table's."""
    advertisers, campaigns, *numbers = zip(*(columns for _, columns in parts), strict=True)
    minute = np.concatenate(numbers[0])
    order = slice(None) if minute.min() == minute.max() else minute.argsort(kind="stable")

    def coded(pieces: tuple[pa.DictionaryArray, ...], dictionary: pa.Array) -> pa.DictionaryArray:
        firsts = np.cumsum([0, *(len(each.dictionary) for each in pieces[:-1])], dtype=INT32)
        codes = np.concatenate([each.indices.to_numpy() + first for each, first in zip(pieces, firsts, strict=True)])
        return pa.DictionaryArray.from_arrays(codes[order], dictionary, safe=False)

    prefixed = [_prefixed(space, each).dictionary for (space, _), each in zip(parts, advertisers, strict=True)]
    return [
        coded(advertisers, pa.concat_arrays(prefixed)),
        coded(campaigns, pa.concat_arrays([each.dictionary for each in campaigns])),
        *(np.concatenate(column)[order] for column in numbers),
    ]


def split_spaces(column: pa.Array) -> tuple[dict[Space, Mask], Text]:
    """The rows of each space, and the advertisers without their prefixes."""
    if getattr(column.type, "value_type", column.type) != pa.binary():
        return {CAMPAIGNS: np.ones(len(column), BOOL)}, Text.from_arrow(column)
    import pyarrow.compute as pc

    coded = column if pa.types.is_dictionary(column.type) else column.dictionary_encode()
    is_used = np.zeros(len(coded.dictionary), BOOL)
    is_used[codes := coded.indices.to_numpy()] = True
    used, codes = is_used.nonzero()[0], (is_used.cumsum(dtype=INT32) - 1).take(codes)
    prefixes, names = pc.extract_regex(coded.dictionary.take(used), _PREFIXED).flatten()
    space_of = (prefixes := prefixes.dictionary_encode()).indices.to_numpy().take(codes)
    spaces = {split_space(each)[0]: space_of == at for at, each in enumerate(prefixes.dictionary.to_pylist())}
    return spaces, Text.from_arrow(names).take(codes.astype(INT32))
