"""Flat Parquet files that differ only in a column of floats or bytes get the same made ids."""

import pytest

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_nothing_dropped import ids_of


@known_bug("hashing those columns would change ids that are right today")
@pytest.mark.parametrize(("column", "values"), [("request", (0.5, 1.5)), ("campaign", (b"c1", b"c2"))])
def test_different_files_get_different_ids(read, tmp_path, column, values):
    one, other = (ids_of(read, tmp_path, {column: [value]}) for value in values)
    require(one != other, "the second file would not count")
