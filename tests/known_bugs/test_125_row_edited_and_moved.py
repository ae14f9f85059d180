"""`--make-ids` counts a row again if it was both edited and moved."""

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_lookalikes import importer  # noqa: F401


@known_bug("such a row looks like a new one")
def test_a_row_that_was_edited_and_moved_counts_once(importer):  # noqa: F811
    rows = importer.rows
    assert not importer.run(rows)
    importer.run([*rows[:2], *rows[3:], rows[2].replace("u2", "other")], "--lookalikes", "skip")
    require(importer.counted == len(rows), "it counts twice")


@known_bug("an ingest token may not read the log")
def test_a_moved_row_counts_once_with_an_ingest_token(importer, monkeypatch):  # noqa: F811
    monkeypatch.setenv("KESTREL_TOKEN", importer.cluster.token("ingest"))
    assert not importer.run(importer.rows)
    importer.run(importer.rows[1:])
    require(importer.counted == len(importer.rows), "the rows count twice")
