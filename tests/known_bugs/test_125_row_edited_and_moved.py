"""`--make-ids` counts a row again if it has moved and has another time, or if two machines import it at once."""

import asyncio
import os
import random
import subprocess

from kestrel.loading.loader import Loader
from tests.cluster import KESTREL
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_lookalikes import importer  # noqa: F401


@known_bug("such a row looks like a new one")
def test_a_row_whose_time_was_edited_and_that_moved_counts_once(importer):  # noqa: F811
    rows = importer.rows
    assert not importer.run(rows)
    importer.run([*rows[:2], *rows[3:], rows[2].replace("002,u2", "222,u2")], "--lookalikes", "skip")
    require(importer.counted == len(rows), "it counts twice")


@known_bug("that is also another campaign's file")
def test_a_file_whose_campaign_was_renamed_counts_once(importer):  # noqa: F811
    assert not importer.run(importer.rows)
    importer.run([row.replace("spring", "summer") for row in importer.rows], "--lookalikes", "skip")
    require(importer.counted == len(importer.rows), "it counts twice")


@known_bug("imports take turns only on one machine")
def test_two_versions_that_two_machines_import_at_once_count_once(importer, monkeypatch):  # noqa: F811
    async def load(loader, *rest, real=Loader.load):
        """Another folder for locks stands for the other machine."""
        command = [*KESTREL, "send", importer.file(importer.rows[1:]), *importer.flags]
        elsewhere = {**os.environ, "TMPDIR": str(importer.folder)}
        await asyncio.to_thread(subprocess.run, command, env=elsewhere, timeout=120)
        await real(loader, *rest)

    monkeypatch.setattr(Loader, "load", load)
    importer.run(importer.rows)
    require(importer.counted <= len(importer.rows), "the rows count twice")


@known_bug("two servers' logs share as many rows by chance")
def test_a_scattered_sample_of_rows_without_users_counts_once(importer):  # noqa: F811
    draw = random.Random(1).randrange
    rows = sorted(f"click,spring,{importer.start + 1000 * draw(40)},\n" for _ in range(200))
    importer.run(rows, importer.file(rows[::2]), "--lookalikes", "skip")
    require(importer.counted == len(rows), "the sample counts twice")
