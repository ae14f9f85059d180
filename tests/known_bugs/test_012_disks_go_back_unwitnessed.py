"""Disks that all go back to snapshots from a time when etcd was down look sound, unless a gateway outlives them."""

import time

from tests.cluster import Etcd, event, wait_until
from tests.known_bugs.clusters import polls
from tests.known_bugs.expecting import known_bug, require, within
from tests.node.test_gateway_as_witness import copy_disks, put_back
from tests.serving.reading import impressions, ok, this_minute


@known_bug("nothing that survives has seen the lost events")
def test_saved_events_do_not_vanish_when_all_disks_go_back(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster, minute = start_cluster("--partitions", "1", "--etcd", etcd.location), this_minute()
        cluster.wait_healthy()

        def send(name):
            wait_until(lambda: cluster.send([event(name, time=minute)]).status == 200, name)

        send("first")
        etcd.kill(0)
        copy_disks(cluster, tmp_path / "old")
        send("second")
        time.sleep(2)
        cluster.kill(0, 1, 2)
        etcd.start(0)
        put_back(cluster, tmp_path / "old")

        def is_lost():
            return impressions(ok(polls(cluster, minute))["windows"][0]) < 2

        require(not within(60, is_lost), "a saved event is gone, and counts are served without it")
