import json
import os
import subprocess
import time

import pytest

from kestrel.bench.events import campaign_name, tag_of
from kestrel.cli.main import main
from tests.cluster import KESTREL, Ports, event

WINDOWS = ["--lateness", "2s", "--ahead", "2s"]
SMALL = ["--scale", "0.005", "--advertisers", "40", "--warm-up", "1s", "--history-days", "2", "--json", *WINDOWS]


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        (["--shard", "0/2"], "--shard needs --url"),
        (["--campaigns", "5"], "at least --advertisers"),
        (["--kill-at", "5m"], "within --duration"),
        (["--batch", "10000", "--extra-bytes", "8000"], "exceed 16 MiB"),
        (["--url", "127.0.0.1:1"], "must look like"),
        (["--merge", __file__], "not written by this version"),
    ],
)
def test_mistakes_are_named(flags, cause, capsys):
    assert main(["bench", *flags]) == 1
    assert cause in capsys.readouterr().err


def bench(*flags: str, token: str = "") -> subprocess.Popen[str]:
    command = [*KESTREL, "bench", *SMALL, *flags]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env={**os.environ, "KESTREL_TOKEN": token})


def figures(process: subprocess.Popen[str], status: int = 0) -> dict:
    output, _ = process.communicate()
    assert process.returncode == status, output
    return json.loads(output)


def test_a_run_through_a_kill_and_a_cutover_and_another_under_tls_on_its_history(tmp_path):
    ports = Ports(40)
    flags = ["--dir", str(tmp_path), "--port", str(ports.first), "--start-at", "now", "--duration", "6s"]
    try:
        first = figures(bench(*flags, "--history", "20000", "--kill-at", "2s", "--too-late", "0.01"))
        second = figures(bench(*flags, "--no-replay", "--tls"))
    finally:
        ports.release()
    assert first["connections_broken"] + first["streams_broken"] and first["replay"]["cutover_at_s"]
    for run in first, second:
        assert run["events_checked"] > 20_000 and run["freshness_ms"]["samples"] and run["saved_events_per_cpu_second"]


def test_shards_check_each_others_events(start_cluster, tmp_path):
    cluster = start_cluster(*WINDOWS)
    flags = ["--url", ",".join(cluster.gateways), "--seed", "7", "--duration", "3s", "--settle", "30s", "--no-replay"]
    flags += ["--history", "20000", "--start-at", str(int(time.time() + 45) * 1000)]
    files = [str(tmp_path / f"{shard}.result") for shard in (0, 1)]
    shards = [bench(*flags, "--shard", f"{i}/2", "--result", files[i], token=cluster.admin_token) for i in (0, 1)]
    assert [shard.wait() for shard in shards] == [0, 0]
    assert figures(bench("--merge", *files))["events_checked"] == 20_000 + 4 * 2000


def test_one_event_too_many_means_no_score(start_cluster):
    cluster = start_cluster(*WINDOWS)
    assert cluster.send([event("stray", "a3", campaign_name(3, tag_of(7)))]).status == 200
    flags = ["--url", cluster.gateways[0], "--seed", "7", "--start-at", "now", "--duration", "2s", "--no-replay"]
    found = figures(bench(*flags, "--history", "0", token=cluster.admin_token), status=1)
    assert found["wrong_groups"] == 1 and found["failures"][0].startswith("a3, minute")
    assert found["freshness_ms"] is None
