"""Flat Parquet files that differ only in an optional column of floats or bytes get the same made ids."""

import pytest

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_nothing_dropped import ids_of


@known_bug("hashing those columns would change ids that are right today")
@pytest.mark.parametrize("values", [(0.5, 1.5), (b"\1", b"\2")])
def test_different_files_get_different_ids(read, tmp_path, values):
    one, other = (ids_of(read, tmp_path, {"request": [value]}) for value in values)
    require(one != other, "the second file would not count")
