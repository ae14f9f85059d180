"""All nodes restart with clocks hours ahead. A partition that gets no events must heed the clocks of others."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate

import pytest

from kestrel.client import Client
from kestrel.log.logtime import PROBATION_S
from kestrel.meta.etcd import EtcdStore
from kestrel.names import partition_of
from tests.backup.story import DAY, HOUR
from tests.cluster import Etcd, Ports, event, wait_for_all_clear, wait_until
from tests.known_bugs.clusters import polls
from tests.node.test_wrong_clocks import Clock, assert_recovers, assert_the_future_is_open, says
from tests.serving.reading import ok, save, this_minute


def assert_waits(cluster, words):
    """For longer than a gap that nothing contradicts is doubted."""
    wait_until(lambda: says(cluster, words), "the doubt", 120)
    time.sleep(PROBATION_S + 5)
    assert assert_the_future_is_open(cluster)["stale"] and says(cluster, words)


def test_clocks_that_etcd_contradicts_close_no_future_minute(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster, start = start_cluster("--partitions", "1", "--etcd", etcd.location), this_minute()
        save(cluster, [event("first")])
        (clock := Clock(tmp_path / "clock")).set(3 * HOUR)
        cluster.kill(0, 1, 2)
        cluster.restart(0, 1, 2, env=clock.env)
        assert_waits(cluster, "etcd's are far behind")
        clock.set(0)
        assert_recovers(cluster, start, 1)


def test_clocks_that_no_client_confirms_close_no_future_minute(start_cluster, tmp_path):
    """Bug 1022."""
    cluster, start = start_cluster("--partitions", "1"), this_minute()
    save(cluster, [event("first")])
    (clock := Clock(tmp_path / "clock")).set(3 * DAY)
    cluster.kill(0, 1, 2)
    cluster.restart(0, 1, 2, env=clock.env)

    def waits_although_clients_come():
        cluster.get("/v1/status", headers={"Date": formatdate()})
        cluster.get("/readyz", token="", headers={"Date": formatdate(time.time() + 3 * DAY / 1000)})
        return says(cluster, "clients' clocks or events are far behind")

    wait_until(waits_although_clients_come, "the doubt", 120)
    assert assert_the_future_is_open(cluster)["stale"]
    clock.set(0)
    assert_recovers(cluster, start, 1)


def test_status_confirms_no_time(start_cluster, tmp_path, monkeypatch):
    """Bug 1022. It runs on a node's machine, and so has the wrong clock too."""
    cluster, start = start_cluster("--partitions", "1"), this_minute()
    save(cluster, [event("first")])
    (clock := Clock(tmp_path / "clock")).set(3 * HOUR)
    cluster.kill(0, 1, 2)
    cluster.restart(0, 1, 2, env=clock.env)
    wait_until(lambda: says(cluster, "no client has confirmed"), "the doubt", 120)
    with monkeypatch.context() as wrong:
        for name, value in clock.env.items():
            wrong.setenv(name, value)
        assert "no client has confirmed" in " ".join(cluster.cli("status").stdout.split())
    assert_waits(cluster, "no client has confirmed")
    clock.set(0)
    assert_recovers(cluster, start, 1)


@pytest.mark.parametrize("client", ["a reader", "an early page", "another partition's sender"])
def test_real_downtime_of_a_quiet_cluster_ends_with_the_first_client(start_cluster, tmp_path, monkeypatch, client):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        (clock := Clock(tmp_path / "clock")).set(-3 * DAY)
        with monkeypatch.context() as before:
            for name, value in clock.env.items():
                before.setenv(name, value)
            cluster = start_cluster("--partitions", "3", "--etcd", etcd.location)
        cluster.kill(0, 1, 2)
        if client == "an early page":  # It comes once, before there is a leader.
            cluster.restart(0)
            date = {"Kestrel-Date": formatdate()}  # A busy gateway may refuse a request unread.
            wait_until(lambda: cluster.get("/v1/dedup-window", headers=date).status == 200, "a gateway")
            cluster.restart(1, 2)
        else:
            cluster.restart(0, 1, 2)
            wait_until(lambda: says(cluster, "no client has confirmed"), "the doubt", 120)
        if client == "a reader":
            with Client(cluster.gateways, cluster.admin_token) as reader:
                reader.counts("a1", this_minute() - HOUR, this_minute())
        elif client == "another partition's sender":
            other = next(
                name for name in map(str, range(99)) if partition_of(name, 3) not in (0, partition_of("a1", 3))
            )
            save(cluster, [event("live", other)])
        wait_for_all_clear(cluster)
        wait_until(lambda: ok(polls(cluster, this_minute() - HOUR))["windows"][0]["kind"] == "exact", "closing", 120)
        assert not assert_the_future_is_open(cluster)["stale"]


def test_up_next_morning_says_why_answers_are_stale_and_saves_the_first_event(start_cluster, tmp_path, monkeypatch):
    (clock := Clock(tmp_path / "clock")).set(-12 * HOUR)
    with monkeypatch.context() as before:
        for name, value in clock.env.items():
            before.setenv(name, value)
        cluster = start_cluster("--partitions", "1")
    save(cluster, [event("yesterday", time=this_minute() - 12 * HOUR)])
    cluster.stop()
    assert "no client has confirmed" in (cluster.start().dir / "logs/up.log").read_text()
    assert [cluster.send([each]).status for each in (event("misdated", time=1000), event("today"))] == [422, 200]
    wait_until(lambda: not assert_the_future_is_open(cluster)["stale"], "fresh answers")


def test_clocks_that_another_partitions_senders_contradict_close_no_future_minute(start_cluster, tmp_path):
    cluster, start, done = start_cluster("--partitions", "3"), this_minute(), threading.Event()
    busy = next(name for name in map(str, range(99)) if partition_of(name, 3) not in (0, partition_of("a1", 3)))
    save(cluster, [event("first")])

    def send():
        while not done.wait(0.2):
            with contextlib.suppress(OSError):
                cluster.send([event(str(time.time_ns()), busy)])

    (clock := Clock(tmp_path / "clock")).set(3 * HOUR)
    cluster.kill(0, 1, 2)
    with ThreadPoolExecutor(4) as senders:
        try:
            for _ in range(4):
                senders.submit(send)
            cluster.restart(0, 1, 2, env=clock.env)
            assert_waits(cluster, "events are far behind them")
            clock.set(0)
        finally:
            done.set()
    assert_recovers(cluster, start, 1)


def test_clocks_that_a_stuck_senders_own_contradicts_close_no_future_minute(start_cluster, tmp_path):
    cluster, start = start_cluster("--partitions", "2"), this_minute()
    save(cluster, [event("first")])
    (clock := Clock(tmp_path / "clock")).set(3 * HOUR)
    cluster.kill(0, 1, 2)
    cluster.restart(0, 1, 2, env=clock.env)
    wait_until(lambda: says(cluster, "they show a long pause"), "the doubt", 120)
    with Client(cluster.gateways, cluster.admin_token, timeout=120) as client, ThreadPoolExecutor(1) as pool:
        sending = pool.submit(client.send, [event("refused")])
        try:
            assert_waits(cluster, "clients' clocks")
        finally:
            clock.set(0)
        sending.result()
    assert_recovers(cluster, start, 2)


def test_a_slow_sender_holds_up_no_downtime_that_another_senders_clock_confirms(start_cluster, tmp_path):
    cluster, old = start_cluster("--partitions", "1"), [event("old")]
    (clock := Clock(tmp_path / "clock")).set(3 * HOUR)
    cluster.kill(0, 1, 2)
    cluster.restart(0, 1, 2, env=clock.env)

    def is_taken():
        dates = "nonsense", *(formatdate(time.time() + ahead_s, usegmt=True) for ahead_s in (3 * 3600, 0))
        return {cluster.post("/v1/events", old, headers={"Date": date}).status for date in dates} <= {200, 202}

    wait_until(is_taken, "the gap to be believed", 50)


async def test_the_time_of_etcd_takes_most_of_its_members(tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd, contextlib.ExitStack() as cleanup:
        cleanup.callback((ports := Ports(1)).release)
        before, dead = time.time() - 1, f"http://127.0.0.1:{ports.first}"
        few, most = EtcdStore([*etcd.urls, dead, dead]), EtcdStore([*etcd.urls, *etcd.urls, dead])
        assert await few.read_clock() is None
        assert before <= await most.read_clock() / 1000 <= time.time()
        await few.close()
        await most.close()


def test_retries_of_old_batches_do_not_prolong_a_real_outage(start_cluster, tmp_path):
    cluster, stopped = start_cluster("--partitions", "1"), int(time.time() * 1000)
    (clock := Clock(tmp_path / "clock")).set(3 * HOUR)  # It stands for three hours of downtime.
    cluster.restart(0, 1, 2, env=clock.env)

    def retry(seconds):
        return cluster.send([event(f"e{seconds}", time=stopped + 1000 * seconds)])

    wait_until(lambda: b"clocks" in retry(300).body or "long pause" in str(cluster.status()), "the doubt", 120)
    for seconds in 300, 100, 102, 104, 106:  # These keep pace, as a crowd's do by chance.
        retry(seconds)
        time.sleep(2 * (seconds < 106) * (seconds != 300))
    wait_until(lambda: {retry(100).status, retry(3600).status} <= {200, 202}, "the batches to be taken", 30)
    for seconds in 7200, 10800:
        wait_until(lambda at=seconds: retry(at).status in (200, 202), "the rest of the backlog", 10)
    wait_until(lambda: not says(cluster, "clocks"), "the gap to be believed", 10)


def test_a_right_date_does_not_prolong_a_real_outage(start_cluster, tmp_path):
    cluster, batch = start_cluster("--partitions", "1"), [event("queued")]
    (clock := Clock(tmp_path / "clock")).set(3 * HOUR)  # It stands for three hours of downtime.
    cluster.restart(0, 1, 2, env=clock.env | {"TZ": "CET-1"})

    def retry():
        return cluster.post("/v1/events", batch, headers={"Date": formatdate(time.time() + HOUR * 3 / 1000)}).status

    wait_until(lambda: retry() == 429, "a refusal", 120)
    wait_until(lambda: retry() in (200, 202), "the gap to be believed", 30)
