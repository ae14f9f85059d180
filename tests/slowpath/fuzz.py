"""Fuzzes the native kernels of `kestrel.history` against Arrow, NumPy and plain Python.

`test_formats.py` runs some seeds, so `python -m tests.counting.fuzz` runs them under the sanitizers.
"""

import contextlib
from collections import defaultdict
from itertools import pairwise
from random import Random
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.archive import _kernels, pages, thrift
from kestrel.archive import parquet as archive
from kestrel.archive.records import _take_texts
from kestrel.archive.schema import SCHEMA
from kestrel.archive.series import Series, sort_order
from kestrel.counting.columns import Columns
from kestrel.counting.sums import Sums
from kestrel.counting.text import Text
from tests.counting.fuzz import exactly, mutate


def random_texts(random: Random, count: int) -> list[str | None]:
    sizes = random.choice([[1, 2], [7, 8, 9], [14, 15, 16, 17], [1, 300]])
    pool = ["".join(random.choices("ab\0é", k=random.choice(sizes))) for _ in range(random.choice([1, 3, 200, 700]))]
    return [text for _ in range(count) for text in [random.choice(pool)] * random.choice([1, 1, 1, 30])][:count]


def random_column(random: Random, field: pa.Field, count: int) -> pa.Array:
    bits, share = random.randint(0, 64), random.choice([0, 0, 0.02, 0.5, 1])
    if field.type == pa.bool_():
        values = [random.random() < share for _ in range(count)]
    elif field.type == pa.int64():
        values = [random.getrandbits(bits) - (1 << bits) // 2 for _ in range(count)]
    elif field.type == pa.uint32():
        values = [random.getrandbits(bits // 2) for _ in range(count)]
    elif field.type == pa.binary(16):
        values = [UUID(int=random.getrandbits(128)).bytes for _ in range(count)]
    else:
        values = random_texts(random, count)
    return pa.array([None if field.nullable and random.random() < share else each for each in values], field.type)


def fuzz_pages(random: Random) -> None:
    """Whatever Arrow writes reads back, in one page or many, and with or without a dictionary that it gave up on."""
    count = random.choice([1, 2, 9, 65, 257, random.randint(1, 1500)])
    table = pa.table([random_column(random, field, count) for field in SCHEMA], schema=SCHEMA)
    small = {"max_rows_per_page": 100, "write_batch_size": 50, "dictionary_pagesize_limit": random.choice([50, 2**30])}
    older = {"column_encoding": archive.WRITING["column_encoding"] | {"user": "PLAIN"}}
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(sink, SCHEMA, **archive.WRITING | older | random.choice([{}, small])) as writer:
        writer.write_table(table)
    data = sink.getvalue().to_pybytes()
    footer = data[-8 - int.from_bytes(data[-8:-4], "little") : -8]
    fields = thrift.decode(footer)
    assert thrift.encode(fields) == footer
    wanted = {archive.FILE_GROUPS: {archive.GROUP_COLUMNS: pages.CHUNK_FIELDS}}
    (group,) = thrift.items(thrift.decode(footer, wanted), archive.FILE_GROUPS)
    for field, column in zip(SCHEMA, thrift.items(group, archive.GROUP_COLUMNS), strict=True):
        offset, size, codec = pages.chunk_of(column)
        decoded = pages.decode(data[offset : offset + size], codec, field, count)
        decoded.validate(full=True)
        assert decoded.type == field.type
        assert decoded.to_pylist() == table[field.name].to_pylist()
    with contextlib.suppress(ValueError):
        _kernels.read_struct(exactly(mutate(random, footer)), random.choice([None, wanted]))


def fuzz_broken_pages(random: Random) -> None:
    """Checksums keep damaged pages away, but even such pages must not be read or written out of bounds."""
    count, width = random.choice([0, 1, 7, 8, 9, 64, 130]), random.randint(0, 66)
    noise = random.randbytes(random.choice([0, 3, 8, count * width // 8, 2000]))
    runs = exactly(mutate(random, bytes([-(-count // 8) * 2 + 1]) + noise))
    deltas = exactly(mutate(random, bytes([128, 1, 4, count % 128, 5, 3, *[width] * 4]) + noise))
    texts = exactly(mutate(random, (width.to_bytes(4, "little") + bytes(width)) * count))
    codes, limit = np.empty(count, np.int32), random.choice([1, 2**10, 2**31])
    with contextlib.suppress(ValueError):
        _kernels.read_runs(runs, width, limit, codes)
        assert ((codes >= 0) & (codes < np.int64(limit))).all()
    with contextlib.suppress(ValueError):
        _kernels.read_runs(runs, 1, 0, np.empty(count, np.bool_))
    with contextlib.suppress(ValueError):
        _kernels.read_deltas(deltas, np.empty(count % 128, np.int64))
    with contextlib.suppress(ValueError):
        bits = np.frombuffer(exactly(noise[: len(noise) // 16 * 16]), np.uint16)
        found = [np.empty(len(bits) // 8, np.bool_)][: count % 3]
        _kernels.use_filter(np.arange(len(bits) // 8) - count % 2, bits, np.zeros((count % 8, 2048), np.uint8), *found)
    with contextlib.suppress(ValueError):
        offsets, data = _kernels.read_texts(texts, count)
        pa.Array.from_buffers(pa.binary(), count, [None, pa.py_buffer(offsets), pa.py_buffer(data)]).validate(full=True)


def fuzz_taking(random: Random) -> None:
    texts = [random.choice([each] * 9 + [None]) for each in random_texts(random, random.randrange(1, 300))]
    rows = np.array(random.sample(range(len(texts)), random.randint(0, len(texts))), np.int32)
    taken = _take_texts(array := pa.array(["skipped", *texts], pa.string())[1:], rows)
    taken.validate(full=True)
    assert taken == array.take(rows)
    with contextlib.suppress(ValueError):
        _take_texts(array, np.array(random.choices(range(-2, len(texts) + 2), k=400), np.int32)).validate(full=True)


def fuzz_coding(random: Random) -> None:
    coder, numbers, by_value = _kernels.Coder(), {}, random.random() < 0.5
    for _ in range(3):
        texts = [random.choice([each] * 9 + [None]) for each in random_texts(random, random.randrange(300))]
        array = pa.array(texts, pa.string())
        text = Text.from_arrow(random.choice([array, array.dictionary_encode()]))
        coder.add(text._replace(data=exactly(bytes(text.data))), codes := np.empty(len(texts), np.int32), by_value)
        assert codes.tolist() == [-1 if each is None else numbers.setdefault(each, len(numbers)) for each in texts]
    count, bounds, data = coder.values()
    values = Text(data, bounds, 0, 1, count).to_arrow()
    assert values.to_pylist() == list(numbers)


def fuzz_series(random: Random) -> None:
    kind, base = random.choice([np.int32, np.int64]), random.choice([0, 30_000_000, 2**31 - 3000])
    count, step = random.choice([1, 5, 2500]), random.choice([1, 15, 60, 1440])
    cells = sorted((random.randrange(3), base + random.randrange(2999)) for _ in range(count))
    highest = random.choice([1, 2**8, 2**16, np.iinfo(kind).max // count])
    values = np.array([[random.randint(0, highest) for _ in cells] for _ in range(2)], kind)
    series = Series([], *np.array(cells, kind).T, values)
    for combine in (np.add, np.maximum):
        windows = defaultdict(list)
        for (key, minute), row in zip(cells, values.T, strict=True):
            windows[key, minute // step * step].append(row)
        rolled = series.roll_up(step, combine, len(windows))
        assert list(zip(rolled.key, rolled.minute, strict=True)) == list(windows)
        assert rolled.values.T.tolist() == [combine.reduce(rows).tolist() for rows in windows.values()]
        assert series.roll_up(step, combine, len(windows) - 1) is None

    cuts, least = sorted(random.randint(0, count) for _ in range(4)), int(values[0].min())
    stretches = _kernels.narrow(values[0].copy(), kind == np.int64, least, np.array(cuts))
    for (begin, end), data in zip(pairwise(cuts), stretches, strict=True):
        wanted = values[0, begin:end] - least
        assert data == (wanted.astype(np.min_scalar_type(wanted.max())).tobytes() if wanted.any() else b"")
    assert (sort_order(values[1]) == np.argsort(values[1], kind="stable")).all()


def fuzz_sums(random: Random) -> None:
    """Batches of one busy minute are counted in a table and the others sorted, and they meet in the same rows."""
    sums, expected = Sums(b"/"), defaultdict(lambda: [0] * 4)
    for _ in range(random.randint(1, 12)):
        count, start, width = random.choice([1, 9, 200]), random.choice([5, 6, 2**30]), random.choice([1, 1, 3])
        names = {field: random.choices("abcd"[: random.randint(1, 4)], k=count) for field in ("advertiser", "campaign")}
        texts = {field: Text.from_arrow(pa.array(each).dictionary_encode()) for field, each in names.items()}
        minute = np.array([start + random.randrange(width) for _ in range(count)])
        kinds = np.array(random.choices(range(4), [20, 1, 1, 1], k=count), np.uint8)
        where = np.array([random.random() < 0.9 for _ in range(count)]) & (random.random() < 0.9)
        sums.add(Columns(minute, minute, where, texts.__getitem__), kinds, where)
        for row in where.nonzero()[0]:
            expected[f"{names['advertiser'][row]}/{names['campaign'][row]}".encode(), minute[row]][kinds[row]] += 1
    keys, key, minute, counts = sums.result()
    assert keys == sorted({name for name, _ in expected})
    cells = [(keys[number], each) for number, each in zip(key, minute, strict=True)]
    assert list(zip(cells, counts.T.tolist(), strict=True)) == sorted(expected.items())


def fuzz_buckets(random: Random) -> None:
    minutes = [sorted(random.sample(range(400), random.randint(1, 30))) for _ in range(4)]
    rows = [(key, minute, random.getrandbits(random.choice([0, 8, 40]))) for key in range(4) for minute in minutes[key]]
    lengths, packed, values = (
        _kernels.narrow(np.array(column), True, 0, np.array([0, len(column)]))[0]
        for column in (list(map(len, minutes)), [row[1] for row in rows], [row[2] for row in rows])
    )
    edges, top = (
        np.array(sorted(random.choices(range(990, 1410), k=random.randrange(9))), np.int64),
        random.random() < 0.5,
    )
    buckets, expected = ([{} for _ in edges[1:]] for _ in range(2))
    for key, minute, value in rows * 2:
        if key in (1, 2) and 0 <= (place := int((edges <= 1000 + minute).sum()) - 1) < len(expected):
            (old,) = expected[place].get(str(key), (0,))
            expected[place][str(key)] = (max(old, value) if top else old + value,)
    page = [4, len(rows), lengths, 1000, packed, [values]]
    added = [_kernels.fill_buckets(["1", "2"], 1, tuple(page), edges, -1, buckets, top) for _ in range(2)]
    assert (buckets, added) == (expected, [sum(map(len, expected)), 0])
    page[at] = mutate(random, page[at]) if (at := random.choice([0, 1, 2, 4])) > 1 else random.randrange(130)
    with contextlib.suppress(ValueError):
        _kernels.fill_buckets(["1", "2"], random.randrange(4), tuple(page), edges, random.randint(-3, 3), buckets, top)


def run(seed: int) -> None:
    random = Random(seed)
    for target in (fuzz_pages, fuzz_coding, fuzz_series, fuzz_sums, fuzz_buckets, fuzz_taking):
        target(random)
    for _ in range(20):
        fuzz_broken_pages(random)
