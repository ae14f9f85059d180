"""Reads a column chunk of an archive straight from its Parquet pages.

Arrow's reader hashes every dictionary again, makes a zstd context for every page and expands levels that are all
ones, which together cost a replay more than judging does. It can also return wrong values from a page whose header is
damaged. This one knows only the encodings of the archive's formats, and checks every size.
"""

import zlib
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from zstandard import ZstdError

from kestrel.archive import _kernels, thrift
from kestrel.archive.compression import zstd
from kestrel.archive.series import group_rows
from kestrel.archive.thrift import I32, I64, LIST, STRUCT, TRUE, Fields
from kestrel.counting.text import Mask

# Numbers in parquet.thrift.
_ZSTD = 6
_DICTIONARY_PAGE, _DATA_PAGE = 2, 3
_PLAIN, _RLE, _DELTA_BINARY_PACKED, _DELTA_LENGTH_BYTE_ARRAY, _RLE_DICTIONARY, _BYTE_STREAM_SPLIT = 0, 3, 5, 6, 8, 9
_PAGE_TYPE, _PAGE_RAW_SIZE, _PAGE_SIZE, _PAGE_CRC = 1, 2, 3, 4
_DICTIONARY_DETAILS, _DATA_DETAILS = 7, 8
_VALUES, _DICTIONARY_ENCODING, _NULLS, _DATA_ENCODING, _LEVEL_BYTES, _IS_COMPRESSED = 1, 2, 2, 4, 5, 7
_COLUMN_DETAILS, _CODEC, _SIZE, _DATA_OFFSET, _DICTIONARY_OFFSET = 3, 4, 7, 9, 11
_ROWS, _REPETITION_BYTES = 3, 6
_COLUMN_TYPE, _ENCODINGS, _PATH, _COLUMN_VALUES, _RAW_SIZE = 1, 2, 3, 5, 6
CHUNK_FIELDS = {_COLUMN_DETAILS: dict.fromkeys((_CODEC, _SIZE, _DATA_OFFSET, _DICTIONARY_OFFSET))}
"""What `chunk_of` needs of a column in the footer."""

_BOOL, _INT64, _UINT32, _TEXT, _UUID = pa.bool_(), pa.int64(), pa.uint32(), pa.string(), pa.binary(16)
_CODES, _NO_TEXT = pa.int32(), pa.nulls(0, _TEXT)

FAILURES = (ValueError, LookupError, TypeError, AttributeError, OverflowError, ZstdError)
"""A page's header has no checksum, so a damaged one can have any shape."""


def chunk_of(column: Fields) -> tuple[int, int, int]:
    """The offset, size and codec of its pages."""
    details = column[_COLUMN_DETAILS][1]
    offset = details.get(_DICTIONARY_OFFSET, (0, 0))[1] or details[_DATA_OFFSET][1]
    return offset, details[_SIZE][1], details[_CODEC][1]


def head_of_plain(values: int, raw_size: int, compressed: memoryview) -> bytes:
    """What precedes compressed `PLAIN` values in a page of a nullable column: the header, and levels without a null."""
    levels = thrift.unsigned(2 * values) + b"\1"
    numbers = {_VALUES: values, _NULLS: 0, _ROWS: values, _DATA_ENCODING: _PLAIN}
    details = _integers(numbers | {_LEVEL_BYTES: len(levels), _REPETITION_BYTES: 0}) | {_IS_COMPRESSED: (TRUE, None)}
    sizes = {_PAGE_RAW_SIZE: len(levels) + raw_size, _PAGE_SIZE: len(levels) + len(compressed)}
    signed_crc = (zlib.crc32(compressed, zlib.crc32(levels)) ^ 2**31) - 2**31
    header = _integers(sizes | {_PAGE_TYPE: _DATA_PAGE, _PAGE_CRC: signed_crc})
    return thrift.encode(header | {_DATA_DETAILS: (STRUCT, details)}) + levels


def _integers(numbers: dict[int, int]) -> Fields:
    return {field: (I32, number) for field, number in numbers.items()}


def move_to_plain(column: Fields, offset: int, raw_size: int, size: int) -> tuple[int, int]:
    """Gives a column in the footer such pages in place of its own. Returns by how much those two sizes have grown."""
    old = column[_COLUMN_DETAILS][1]
    details = {field: old[field] for field in (_COLUMN_TYPE, _PATH, _CODEC, _COLUMN_VALUES)}
    details |= {_DATA_OFFSET: (I64, offset), _RAW_SIZE: (I64, raw_size), _SIZE: (I64, size)}
    column[_COLUMN_DETAILS] = STRUCT, details | {_ENCODINGS: (LIST, (I32, [_PLAIN, _RLE]))}
    return raw_size - old[_RAW_SIZE][1], size - old[_SIZE][1]


class _Page(NamedTuple):
    kind: int
    values: int
    nulls: int
    encoding: int
    levels: memoryview
    body: memoryview


def decode(data: bytes | memoryview, codec: int, field: pa.Field, rows: int) -> pa.Array:
    """Raises one of `FAILURES` unless the data is exactly `rows` values of the field."""
    pieces, dictionaries = zip(*decode_pages(data, codec, field, rows), strict=True)
    column = pieces[0] if len(pieces) == 1 else pa.concat_arrays(pieces)
    coded = isinstance(field.type, pa.DictionaryType)
    return pa.DictionaryArray.from_arrays(column, dictionaries[-1], safe=False) if coded else column


def decode_pages(
    data: bytes | memoryview, codec: int, field: pa.Field, rows: int
) -> Iterator[tuple[pa.Array, pa.Array]]:
    """Each page's values or codes, with the dictionary so far."""
    coded = isinstance(field.type, pa.DictionaryType)
    kind, dictionary = _CODES if coded else field.type, _NO_TEXT
    for page in _pages(memoryview(data), codec):
        if page.kind == _DICTIONARY_PAGE:
            dictionary = _values(_TEXT, page, page.values)
            continue
        if not 0 < page.values <= rows:
            raise ValueError("a page holds more values than its row group")
        rows -= page.values
        present = _flags(page.levels, page.values) if field.nullable else None
        count = page.values if present is None else int(np.count_nonzero(present))
        if page.nulls != page.values - count or bool(page.levels) != field.nullable:
            raise ValueError("a page's levels contradict its header")
        if not count:
            yield pa.nulls(page.values, kind), dictionary
            continue
        if coded and page.encoding == _PLAIN:
            # A writer may give up on its dictionary partway through.
            values = pa.array(np.arange(len(dictionary), len(dictionary) + count, dtype=np.int32))
            dictionary = pa.concat_arrays([dictionary, _values(_TEXT, page, count)])
        else:
            values = _values(kind, page, count, len(dictionary))
        if present is not None and count < page.values:
            values = values.take(pa.array(present.cumsum() - 1, mask=~present))
        yield values, dictionary
    if rows:
        raise ValueError("the pages hold fewer values than their row group")


def decode_some(data: bytes | memoryview, codec: int, field: pa.Field, count: int, rows: NDArray[np.int64]) -> pa.Array:
    """`decode` and then `take`, for a column without a dictionary. Only the pages with those rows are unpacked."""
    rest, stored, sizes = memoryview(data), [], []
    while rest:
        header, start = _kernels.read_struct(rest)
        stored.append(rest[: start + max(0, header[_PAGE_SIZE][1])])
        sizes.append(header[_DATA_DETAILS][1][_VALUES][1])
        rest = rest[len(stored[-1]) :]
    if sum(sizes) != count or min(sizes) <= 0:
        raise ValueError("the pages hold another number of values than their row group")
    ends, order, pieces = np.cumsum(sizes), [], []
    for page, some in group_rows(ends.searchsorted(rows, "right")):
        pieces.append(decode(stored[page], codec, field, sizes[page]).take(rows[some] - ends[page] + sizes[page]))
        order.append(some)
    values = pa.concat_arrays(pieces)
    return values if (np.diff(rows) >= 0).all() else values.take(np.concatenate(order).argsort())


def _pages(data: memoryview, codec: int) -> Iterator[_Page]:
    while data:
        header, start = _kernels.read_struct(data)
        kind, raw_size, end = header[_PAGE_TYPE][1], header[_PAGE_RAW_SIZE][1], start + header[_PAGE_SIZE][1]
        body, data = data[start:end], data[max(start, end) :]
        if zlib.crc32(body) != header[_PAGE_CRC][1] % 2**32:
            raise ValueError("a page fails its checksum")
        if kind == _DICTIONARY_PAGE:
            details = header[_DICTIONARY_DETAILS][1]
            nulls, encoding, level_bytes, compressed = 0, details[_DICTIONARY_ENCODING][1], 0, True
        else:
            details = header[_DATA_DETAILS][1]
            nulls, encoding, level_bytes = details[_NULLS][1], details[_DATA_ENCODING][1], details[_LEVEL_BYTES][1]
            compressed = details[_IS_COMPRESSED][0] == TRUE
        levels, body = body[:level_bytes], body[level_bytes:]
        if compressed and codec == _ZSTD:
            body = memoryview(zstd.decompress(body))
        if len(levels) + len(body) != raw_size:
            raise ValueError("a page has the wrong size")
        yield _Page(kind, details[_VALUES][1], nulls, encoding, levels, body)


def _flags(runs: memoryview, count: int) -> Mask:
    flags = np.empty(count, np.bool_)
    _kernels.read_runs(runs, 1, 0, flags)
    return flags


def _values(kind: pa.DataType, page: _Page, count: int, dictionary_size: int = 0) -> pa.Array:
    encoding, body = page.encoding, page.body
    values: NDArray[Any]
    if encoding == _RLE_DICTIONARY and kind == _CODES and dictionary_size:
        _kernels.read_runs(body[1:], body[0], dictionary_size, values := np.empty(count, np.int32))
    elif encoding == _DELTA_BINARY_PACKED and kind == _INT64:
        _kernels.read_deltas(body, values := np.empty(count, np.int64))
    elif encoding == _BYTE_STREAM_SPLIT and kind == _UINT32:
        values = np.stack(list(np.frombuffer(body, np.uint8).reshape(kind.byte_width, count)), axis=1)
    elif encoding == _RLE and kind == _BOOL:
        values = np.packbits(_flags(body[4:], count), bitorder="little")
    elif encoding == _PLAIN and kind in (_UUID, _UINT32):
        # Copied, so that the values can be read as aligned words.
        values = np.frombuffer(body, np.uint8).reshape(count, kind.byte_width).copy()
    elif encoding == _PLAIN and kind == _TEXT:
        return pa.Array.from_buffers(kind, count, [None, *map(pa.py_buffer, _kernels.read_texts(body, count))])
    elif encoding == _DELTA_LENGTH_BYTE_ARRAY and kind == _TEXT:
        return _texts(body, count)
    else:
        raise ValueError("a page has an unexpected encoding")
    return pa.Array.from_buffers(kind, count, [None, pa.py_buffer(values)])


def _texts(body: memoryview, count: int) -> pa.Array:
    """All their lengths come first, so the text can stay where it is."""
    offsets = np.zeros(count + 1, np.int64)
    _kernels.read_deltas(body, offsets[1:])
    if offsets.view(np.uint64).max() > len(body) or (size := int(offsets.cumsum(out=offsets)[-1])) > len(body):
        raise ValueError("a page's texts are longer than the page")
    buffers = [None, pa.py_buffer(offsets.astype(np.int32)), pa.py_buffer(body[len(body) - size :])]
    return pa.Array.from_buffers(_TEXT, count, buffers)
