"""A counter's table as bytes, for runs, records and checkpoints. Nothing here knows what its rows mean."""

from collections.abc import Iterable, Iterator

import pyarrow as pa

from kestrel.counting.definition import Counter


def pack(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    options = pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
    with pa.ipc.new_stream(sink, table.schema, options=options) as stream:
        stream.write_table(table)
    return bytes(sink.getvalue().to_pybytes())


def unpack(packed: bytes | memoryview) -> pa.Table:
    return pa.ipc.open_stream(packed, options=pa.ipc.IpcReadOptions(use_threads=False)).read_all()


def trim(table: pa.Table) -> pa.Table:
    """A few rows of a large table, without the names that only its other rows have."""
    for place, name in enumerate(("advertiser", "campaign")):
        names = table[name].combine_chunks()
        plain = names.dictionary_decode() if pa.types.is_dictionary(names.type) else names
        table = table.set_column(place, name, plain.dictionary_encode())
    return table


def slices(table: pa.Table, rows: int) -> Iterator[pa.Table]:
    return (trim(table.slice(at, rows)) for at in range(0, len(table), rows))


def export(counter: Counter) -> bytes:
    """Empty if it has no counts."""
    table = counter.table(dictionaries=True)
    return pack(table) if len(table) else b""


def load(exported: bytes, *counters: Counter) -> None:
    if exported:
        table = unpack(exported)
        for counter in counters:
            counter.load(table)


def add_up(exports: Iterable[bytes]) -> bytes:
    if len(some := [each for each in exports if each]) < 2:
        return b"".join(some)
    total = Counter()
    for each in some:
        load(each, total)
    return export(total)
