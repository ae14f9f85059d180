"""Release 0.4.0's real loaders and nodes, during an upgrade and after it."""

import json
import subprocess
import sys

import pytest

from tests.cluster import event, wait_until
from tests.loading.test_kafka import brokers  # noqa: F401
from tests.loading.test_sources import Importer
from tests.serving.reading import ok, save
from tests.upgrade.conftest import install, previous  # noqa: F401
from tests.upgrade.test_finishing import old_cluster, switch  # noqa: F401

GONE = "no longer answers loaders of Kestrel 0.4.0"


@pytest.fixture
def earlier():
    return install(4)


def test_they_are_answered_until_it_is_finished(old_cluster, previous, brokers, tmp_path, monkeypatch, capsys):  # noqa: F811
    def old(*words, gateway=0):
        monkeypatch.setenv("KESTREL_URL", cluster.gateways[gateway])
        done = subprocess.run([previous, "-m", "kestrel", "import", *words], capture_output=True, text=True, timeout=60)
        return done.stderr * bool(done.returncode)

    def use_token(kind):
        monkeypatch.setenv("KESTREL_TOKEN", cluster.token(kind))

    def check_answers(gateway):
        use_token("admin")
        assert "Rows in doubt" in old(load.write(load.rows[:10][::-1]), "--make-ids", gateway=gateway)
        assert not old("padded.ndjson", gateway=gateway) and load.clicks == 12
        use_token("ingest")
        assert "knows the campaign" in old("odd.ndjson", gateway=gateway)

    load = Importer(cluster := old_cluster, tmp_path, monkeypatch, capsys)
    load.rows = [f"click,{load.name},c,{load.minute - 1000 + number},n\n" for number in range(30)]
    padded, odd = event("e1 ", load.name, type="click"), event("e2", load.name, "sale ", type="click")
    save(cluster, [padded, odd])
    load.write([json.dumps(padded)], "padded.ndjson", header="")
    load.write([json.dumps(odd)], "odd.ndjson", header="")
    use_token("admin")
    assert not old(load.write(load.rows[:10]), "--make-ids")

    switch(cluster, 0, sys.executable)
    check_answers(gateway=0)
    for gateway in cluster.gateways[:2]:
        monkeypatch.setenv("KESTREL_URL", gateway)
        assert "kestrel cluster finish-upgrade" in load(load.rows)
    switch(cluster, 1, sys.executable)
    switch(cluster, 2, sys.executable)
    cluster.nodes[0]["command"][0] = previous  # Added nodes copy this command.
    spare = cluster.add_node("--roles", "gateway")
    wait_until(lambda: cluster.get("/readyz", node=spare).status == 200)
    check_answers(gateway=spare)
    switch(cluster, spare, sys.executable)
    wait_until(lambda: ok(cluster.post("/v1/upgrade/finish", node=0)))

    assert GONE in old("odd.ndjson")
    brokers.produce([odd])
    flags = "--brokers", brokers.address, "--topic", "events", "--group", "g", "--report-every", "1s"
    with subprocess.Popen(
        [previous, "-m", "kestrel", "consume", *flags], stdout=subprocess.PIPE, text=True
    ) as consumer:
        try:
            assert GONE in next(line for line in consumer.stdout if "paused" in line or not line.startswith("0 saved"))
        finally:
            consumer.kill()
    use_token("admin")
    assert GONE in old("padded.ndjson") and GONE in old(load.write(load.rows), "--make-ids")
    assert (brokers.committed(), load.clicks) == (0, 12)

    assert "--imported-before" in load(load.rows)
    assert not load(load.rows[:20], "--imported-before") and load.clicks == 22
    assert not load(load.rows) and load.clicks == 32
