"""A row can't be mended if its archive is given up between the loader's question and the sending."""

import asyncio
import json

from kestrel.loading.loader import Loader
from tests.cluster import event, wait_until
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_sources import Importer
from tests.storage.test_lost_files import DAY_MS, FLAGS, delete_everywhere, names, save


@known_bug("the source is recorded before its rows are sent, and no row is freed afterwards")
def test_a_row_whose_archive_is_given_up_during_its_import_can_be_mended(start_cluster, tmp_path, monkeypatch, capsys):
    async def send_after_the_loss(*arguments):
        assert (await asyncio.to_thread(cluster.cli, "cluster", "accept-loss", name)).returncode == 0
        await send(*arguments)

    cluster, send = start_cluster(*FLAGS), Loader.load
    cluster.wait_healthy()
    load = Importer(cluster, tmp_path, monkeypatch, capsys)
    save(cluster, [event("old", time=(gone := load.minute - 50 * DAY_MS))])
    (name,) = names(cluster, ".parquet")
    wait_until(lambda: len([*cluster.dir.glob(f"n*/files/{name}")]) == 3, "its copies")
    delete_everywhere(cluster, name)
    cluster.send([event("old", time=gone)])
    wait_until(lambda: f"no copy of {name}" in json.dumps(cluster.status()), "the loss")

    wrong, right = (f"click,{load.name},c,{time},n\n" for time in (gone, load.minute - 1))
    with monkeypatch.context() as patch:
        patch.setattr(Loader, "load", send_after_the_loss)
        assert "1 row rejected" in load([right, wrong]) and load.clicks == 1
    error = load([right, right])
    require("row 2 (line 3)" not in error, "the mended row is refused as an edit")
    assert not error and load.clicks == 2
