"""A rule that has come to crash ends no node that starts under it, so an epoch can still lift it."""

import pytest

from tests.cluster import event, wait_until
from tests.known_bugs.clusters import order
from tests.serving.reading import ok

PLUGIN = """
import os
from kestrel.counting.custom import rule

def end_if(case):
    if os.path.exists(f"{__file__}.{case}"):
        os._exit(7)

@rule("bots", fields={"user": str}, open=lambda: end_if("hook"))
def bots(events):
    end_if("always")
    if events["user"].null_count < len(events):
        end_if("users")
    return [user == "bot" for user in events["user"].to_pylist()]
"""


@pytest.mark.parametrize("case", ["always", "users", "hook"])
def test_nodes_start_suspend_it_and_take_the_epoch_that_lifts_it(start_cluster, tmp_path, monkeypatch, case):
    (tmp_path / "crashing.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "crashing")
    cluster = start_cluster("--partitions", "1", "--lateness", "10m")
    number = order(cluster, rules={"custom": {"bots": {}}})
    wait_until(lambda: cluster.send([event(user, user=user) for user in ("bot", "human")]).status == 200)
    cluster.kill(0, 1, 2)
    (tmp_path / f"crashing.py.{case}").touch()
    cluster.restart(0, 1, 2)
    pids = [cluster.pid(node) for node in range(3)]

    wait_until(lambda: cluster.send([event("later", user="human")]).status == 200, "an event to be saved", 90)
    assert {each["rule"] for each in ok(cluster.get(f"/v1/epochs/{number}/exemptions"))["exemptions"]} == {"bots"}
    order(cluster, rules={})
    assert [cluster.pid(node) for node in range(3)] == pids and all(map(cluster.running, range(3)))
