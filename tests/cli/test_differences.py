"""`audit` and `invoice verify` must fail when served counts really differ from a recount.

A sound cluster has no such counts, so a custom rule breaks the terms: its verdict depends on a file.
"""

import json
import time

from tests.cluster import event

PLUGIN = """
import os
import pyarrow as pa
from kestrel.counting.custom import rule

@rule("moody", fields={"type": str})
def moody(events, flag):
    return pa.array([os.path.exists(flag)] * len(events), pa.bool_())
"""


def test_a_difference_is_shown_and_exits_with_1(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "moody.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setenv("KESTREL_PLUGINS", "moody")
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster("--partitions", "1", "--lateness", "2s", "--ahead", "2s")

    def run(status, *arguments, **options):
        done = cluster.cli(*arguments, timeout=300, **options)
        assert done.returncode == status and "Traceback" not in done.stderr, done.stdout + done.stderr
        return done.stdout

    (tmp_path / "rules.json").write_text(json.dumps({"custom": {"moody": {"flag": str(tmp_path / "flag")}}}))
    run(0, "import", "-", input=json.dumps(event("e1", type="click", time=int(time.time() - 7200) * 1000)))
    run(0, "replay", "rules.json", "--from", "4h", "--yes")
    run(0, "invoice", "rates", "a1", "--currency", "USD", "--cpc", "0.40")
    invoice = json.loads(run(0, "invoice", "issue", "a1", "--from", "3h", "--to", "1h", "--json"))
    checks = ("audit", "--from", "3h"), ("invoice", "verify", invoice["id"])
    for check in checks:
        assert run(0, *check).startswith("OK")

    (tmp_path / "flag").touch()
    for check in checks:
        *table, verdict = run(1, *check).partition("\nMinutes from")[0].splitlines()
        assert verdict.startswith("FAILED")
        assert any("c1" in row and row.split()[-3:] == ["clicks", "1", "0"] for row in table), table
        answer = json.loads(run(1, *check, "--json"))
        assert not answer["ok"] and len(answer["differences"]) == 1
