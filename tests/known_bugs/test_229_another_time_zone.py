"""`--make-ids` counts a file again if it is imported with another `--tz`."""

from datetime import UTC, datetime

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_lookalikes import importer  # noqa: F401


@known_bug("only the file's span and the dedup window are searched")
def test_a_file_counts_once_in_whatever_zone_it_is_read(importer):  # noqa: F811
    time = datetime.fromtimestamp(importer.start / 1000, UTC)
    rows = [f"click,spring,{time:%Y-%m-%d %H:%M}:{n:02},u{n}\n" for n in range(10)]
    assert not importer.run(rows, "--tz", "UTC")
    importer.run(rows, "--tz", "Asia/Tokyo")
    require(importer.counted == len(rows), "the rows count twice")
