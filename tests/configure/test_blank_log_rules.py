"""A partition that begins again after `trust-disks` replays a block as far back as its floor will reach."""

from tests.backup import story
from tests.backup.story import days_ago
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, clicks, order
from tests.node.test_rules_through_outages import BLOCK, wait_for_block
from tests.node.test_wrong_clocks import Clock
from tests.serving.reading import save


def test_a_block_reaches_resent_events_from_before_the_first_retention(start_cluster, tmp_path, monkeypatch):
    (clock := Clock(tmp_path / "clock")).set(days_ago(10) - days_ago(0))
    with monkeypatch.context() as patch:
        for name, value in clock.env.items():
            patch.setenv(name, value)
        cluster = start_cluster(*QUICK, "--retention", "5d")
    assert cluster.cli("cluster", "set", "--retention", "60d", "--yes").returncode == 0
    number = order(cluster, add=BLOCK, replay_from=days_ago(13))
    cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.wipe(node)
    cluster.restart(0, 1, 2)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    sent = clicks(10, days_ago(8), publisher="bot")
    wait_until(lambda: cluster.send(sent).status == 202, "the floor to fall")
    save(cluster, sent)
    story.reach(cluster, number, "active")
    wait_for_block(cluster, days_ago(8))
