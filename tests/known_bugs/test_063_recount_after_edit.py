"""After an edit with `replay_from`, a window can't be recounted from outside."""

import subprocess
import sys

from tests.backup.story import HOUR
from tests.cluster import event
from tests.docs.pages import ROOT
from tests.known_bugs.clusters import QUICK, order
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import save, this_minute


@known_bug("an epoch's description lacks the rules of past minutes")
def test_the_open_audit_passes_after_an_edit_of_history(start_cluster):
    cluster, minute = start_cluster(*QUICK, "--retention", "2d"), this_minute() - HOUR
    save(cluster, [event(f"e{n}", time=minute, publisher=f"p{n % 4}") for n in range(100)])
    order(cluster, add={"block_publishers": ["p1"]})
    order(cluster, add={"block_publishers": ["p2"]}, replay_from=minute)
    command = [sys.executable, ROOT / "checks/duckdb_recount.py", cluster.dir, "--processes", "1"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200)
    assert result.returncode == 0 or "windows differ" in result.stdout, result.stderr
    require(result.returncode == 0, result.stdout)
