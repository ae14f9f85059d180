"""`--imported-before` counts a last row that 0.4.0 left out as an edited copy of another file's."""

import subprocess
import sys

from tests.cluster import wait_until
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_previous_loaders import earlier  # noqa: F401
from tests.loading.test_sources import Importer
from tests.serving.reading import ok
from tests.upgrade.test_finishing import old_cluster, switch  # noqa: F401

# ruff: noqa: F811


@known_bug("it follows all other rows in the file and in time, as an appended one would")
def test_an_edited_row_that_0_4_0_left_out_is_not_counted(old_cluster, earlier, tmp_path, monkeypatch, capsys):
    def old(rows, *flags):
        subprocess.run([earlier.python, "-m", "kestrel", "import", load.write(rows), "--make-ids", *flags], check=True)

    load = Importer(cluster := old_cluster, tmp_path, monkeypatch, capsys)
    rows = [f"click,{load.name},c,{load.minute - 540_000 + 7013 * number},n{number}\n" for number in range(30)]
    monkeypatch.setenv("KESTREL_TOKEN", cluster.token("admin"))
    old(rows[10:])
    rows[19] = rows[19].replace(",c,", ",edited,")
    old(rows[:20], "--lookalikes", "skip")
    assert load.clicks == 30
    for node in range(3):
        switch(cluster, node, sys.executable)
    wait_until(lambda: ok(cluster.post("/v1/upgrade/finish")))
    wait_until(lambda: all(ok(cluster.get("/v1/sources", {"name": "s"}, node=n)).get("unrecorded") for n in range(3)))

    load.use(cluster)
    assert "rows rejected" in load(rows[:20], "--imported-before")
    clicks = load.clicks
    assert clicks in (30, 31)
    require(clicks == 30, "the edited row counts beside its original")
