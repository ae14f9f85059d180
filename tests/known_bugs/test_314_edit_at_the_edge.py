"""`--lookalikes skip` counts an edited row again beside new ones, if times are in whole seconds."""

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_lookalikes import importer  # noqa: F401


@known_bug("the row may be a second ad on the same page")
def test_an_edit_beside_new_rows_counts_once(importer):  # noqa: F811
    rows = [f"click,spring,{importer.start + 1000 * n},u{n}\n" for n in range(30)][::-1]
    assert not importer.run(rows[5:])
    assert not importer.run([*rows[:5], rows[5].replace("spring", "summer"), *rows[6:]], "--lookalikes", "skip")
    require(importer.counted == len(rows), "it counts twice")
