"""Bug 2280: bytes in a Parquet file that happen to be printable text are cleaned as text."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.cli.main import main
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_sources import load  # noqa: F401


@known_bug("they may be padded text, which --clean promises to trim and earlier imports have trimmed")
@pytest.mark.parametrize("flags", [[], ["--clean"]])
def test_binary_ids_all_count(load, flags):  # noqa: F811
    same = {"type": "click", "advertiser": load.name, "campaign": "c", "time": load.minute}
    rows = [{"id": each, **same} for each in (b"A", b"A ", b" A", b"AB")]
    pq.write_table(pa.Table.from_pylist(rows), load.folder / "ids.parquet")
    main(["import", "ids.parquet", *flags])
    require(load.clicks == 4, f"4 clicks count as {load.clicks}")


@known_bug("they may be padded text too, and earlier imports have trimmed them")
@pytest.mark.parametrize("flags", [[], ["--clean"]])
def test_counters_of_a_fixed_size_all_count(load, flags):  # noqa: F811
    ids = pa.array([number.to_bytes(8, "little") for number in (0x41, 0x2041, 0x4120, 0x42)], pa.binary(8))
    same = {"type": "click", "advertiser": load.name, "campaign": "c", "time": load.minute}
    pq.write_table(
        pa.table({"id": ids} | {name: [value] * 4 for name, value in same.items()}), load.folder / "ids.parquet"
    )
    main(["import", "ids.parquet", *flags])
    require(load.clicks == 4, f"4 clicks count as {load.clicks}")
