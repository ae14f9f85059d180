"""`--make-ids` counts a row again if its time was edited and it has moved."""

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_lookalikes import importer  # noqa: F401


@known_bug("such a row looks like a new one")
def test_a_row_whose_time_was_edited_and_that_moved_counts_once(importer):  # noqa: F811
    rows = importer.rows
    assert not importer.run(rows)
    importer.run([*rows[:2], *rows[3:], rows[2].replace("002,u2", "222,u2")], "--lookalikes", "skip")
    require(importer.counted == len(rows), "it counts twice")
