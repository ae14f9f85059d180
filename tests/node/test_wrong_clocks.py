"""Real nodes whose clocks libfaketime moves. These are the procedures of the runbook's "Wrong clocks"."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate
from itertools import count
from pathlib import Path

import pytest

from kestrel.times import parse_time
from tests.backup import story
from tests.backup.story import DAY
from tests.cluster import Cluster, event, wait_for_all_clear, wait_until
from tests.serving.reading import MINUTE, impressions, save, this_minute

FLAGS = ("--partitions", "1", "--lateness", "2s", "--ahead", "2s")
YEAR = 365 * DAY
_ids = count()


class Clock:
    """Of the processes that are started with `env`."""

    def __init__(self, path, monotonic_too=False):
        self._path = path
        self.set(0)
        (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        self.env = {"LD_PRELOAD": str(library), "FAKETIME_TIMESTAMP_FILE": str(path), "FAKETIME_NO_CACHE": "1"}
        self.env["FAKETIME_DONT_FAKE_MONOTONIC"] = str(int(not monotonic_too))
        if not monotonic_too:  # Otherwise every timed wait for Python's global lock ends at once, and threads spin.
            self.env["FAKETIME_FORCE_MONOTONIC_FIX"] = "0"
            self.env["PYTHONPATH"] = str(Path(__file__).parents[2] / "checks/history/under_faketime")

    def set(self, offset_ms):
        draft = self._path.with_suffix(".new")
        draft.write_text(f"{offset_ms // 1000:+d}\n")
        draft.replace(self._path)
        self._offset_ms = offset_ms

    def confirm(self, cluster):
        """A client comes whose clock is like this one. The gap that the cluster has just seen then is downtime."""
        date = {"Date": formatdate(time.time() + self._offset_ms / 1000)}
        wait_until(lambda: cluster.get("/v1/status", headers=date).status == 200, "a gateway")


def fit(cluster, folder, monotonic_too=False):
    clocks = [Clock(folder / f"clock{index}", monotonic_too) for index in range(3)]
    for index, clock in enumerate(clocks):
        cluster.restart(index, env=clock.env)
    cluster.wait_healthy()
    return clocks


def fresh_event():
    return event(f"e{next(_ids)}")


def resend_until_saved(cluster, events):
    """To a gateway whose monotonic clock jumps, a request under way looks stalled: it answers 408, or hangs up."""
    reply = wait_until(lambda: (sent := cluster.send(events)).status not in (408, 429, 503) and sent, "an outcome")
    assert reply.status in (200, 202), reply.body
    if receipt := reply.json()["receipt"]:
        wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "late events to be saved")


def read(cluster, start, end):
    return story.read(cluster, "/v1/counts", {"advertiser": "a1", "from": start, "to": end}).json()


def says(cluster, words):
    status = cluster.status()
    return status["state"] != "healthy" and any(words in problem["what"] for problem in status["problems"])


def assert_the_future_is_open(cluster):
    answer = read(cluster, this_minute() + MINUTE, this_minute() + 5 * MINUTE)
    assert parse_time(answer["as_of"]) <= time.time() * 1000 + 1000
    assert {(window["kind"], window["closed"]) for window in answer["windows"]} == {("provisional", False)}
    return answer


def assert_recovers(cluster, start, saved):
    save(cluster, [fresh_event()])
    wait_until(lambda: not assert_the_future_is_open(cluster)["stale"], "fresh answers")
    assert sum(map(impressions, read(cluster, start, this_minute() + MINUTE)["windows"])) == saved + 1
    wait_for_all_clear(cluster)


def test_a_leader_whose_wall_and_monotonic_clocks_jump_is_outvoted(start_cluster, tmp_path):
    cluster, start = start_cluster(*FLAGS), this_minute()
    clocks = fit(cluster, tmp_path, monotonic_too=True)
    wrong, done = cluster.index(cluster.leader(0)), threading.Event()

    def send_until_done():
        saved = 0
        while not done.is_set():
            resend_until_saved(cluster, [fresh_event()])
            saved += 1
        return saved

    # The danger lies in a write between a jump and the next word from the followers, so there are many of both.
    with ThreadPoolExecutor(4) as pool:
        senders = [pool.submit(send_until_done) for _ in range(4)]
        try:
            for days in range(1, 21):
                clocks[wrong].set(days * DAY)
                time.sleep(0.2)
                assert_the_future_is_open(cluster)
        finally:
            done.set()
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    assert_recovers(cluster, start, sum(sender.result() for sender in senders))


def jump_and_return(cluster, clocks, jump):
    start = this_minute()
    save(cluster, [fresh_event()])
    for clock in clocks:
        clock.set(jump)
    wait_until(lambda: says(cluster, "jumped ahead"), "status to name the clocks")
    for _ in range(15):
        reply = cluster.send([fresh_event(), event("old", time=start - 200 * DAY), event("new", time=start + jump)])
        assert (reply.status, reply.json()["refused"]) == (429, [0, 1, 2])
        assert assert_the_future_is_open(cluster)["stale"]
        time.sleep(0.2)
    for clock in clocks:
        clock.set(0)
    assert_recovers(cluster, start, 1)


@pytest.mark.parametrize("jump", [DAY, YEAR])
def test_a_jump_of_all_clocks_is_waited_out(start_cluster, tmp_path, jump):
    cluster = start_cluster(*FLAGS)
    jump_and_return(cluster, fit(cluster, tmp_path), jump)


def test_a_jump_of_two_clocks_is_waited_out_and_spoils_no_backup(start_cluster, tmp_path):
    cluster, start = start_cluster(*FLAGS), this_minute()
    jump_and_return(cluster, fit(cluster, tmp_path)[:2], YEAR)
    story.run(cluster, "backup", tmp_path / "backup")
    restored = start_cluster(*FLAGS)
    story.restore(restored, tmp_path / "backup")
    assert_recovers(restored, start, 2)


@pytest.mark.parametrize("jump", [-DAY, DAY])
def test_rates_are_not_dated_by_clocks_that_are_in_doubt(start_cluster, tmp_path, jump):
    cluster, start = start_cluster(*FLAGS), this_minute()
    clocks = fit(cluster, tmp_path)
    path, rates = "/v1/advertisers/a1/rates", {"currency": "USD", "cpm": "1", "cpc": "1"}
    assert cluster.request("PUT", path, rates).status == 200
    for clock in clocks:
        clock.set(jump)
    wait_until(lambda: read(cluster, start, start + MINUTE)["stale"], "stale answers")
    refused = cluster.request("PUT", path, rates | {"cpm": "2"})
    assert refused.status == 503 and b"not sure of the time" in refused.body
    assert cluster.request("PUT", path, rates | {"cpm": "3", "from": start + 10 * MINUTE}).status == 200


def test_a_gateway_whose_clock_is_a_year_ahead_takes_a_replay_that_log_time_allows(start_cluster, tmp_path):
    cluster, start = start_cluster(*FLAGS), this_minute()
    wrong = (cluster.index(cluster.leader(0)) + 1) % 3
    fit(cluster, tmp_path)[wrong].set(YEAR)
    order = {"rules": {}, "replay_from": start - 200 * DAY, "activate": False}
    assert cluster.post("/v1/epochs", order, node=wrong).status == 422
    assert cluster.post("/v1/epochs", order | {"replay_from": start - DAY}, node=wrong).status == 202


def test_a_node_whose_monotonic_clock_goes_back_ends_and_rejoins(start_cluster, tmp_path):
    cluster, start = start_cluster(*FLAGS), this_minute()
    clocks = fit(cluster, tmp_path, monotonic_too=True)
    for clock in clocks[:2]:
        clock.set(YEAR)
    wait_until(lambda: says(cluster, "clocks:"), "status to name the clocks")
    for clock in clocks[:2]:
        clock.set(0)
    wait_until(lambda: not cluster.running(0) and not cluster.running(1), "the nodes to end")
    cluster.restart(0, 1)
    cluster.wait_healthy()
    assert_recovers(cluster, start, 0)


def test_after_a_long_stop_a_cluster_waits_for_right_clocks_or_an_operators_word(tmp_path, monkeypatch):
    folder, start = tmp_path / "data", this_minute()
    # Python's `time.sleep` fails under libfaketime unless the monotonic clock is faked too.
    clock = Clock(tmp_path / "clock", monotonic_too=True)
    for name, value in clock.env.items():
        monkeypatch.setenv(name, value)
    with Cluster(folder, *FLAGS) as cluster:
        save(cluster, [fresh_event()])
        cluster.stop()
        clock.set(YEAR)
        with ThreadPoolExecutor(1) as pool:
            starting = pool.submit(cluster.start)
            wait_until(lambda: "--trust-clocks" in (folder / "logs/up.log").read_text(), "`up` to say why it waits")
            assert cluster.send([fresh_event()], node=0).status == 429
            cluster.stop()
            assert "did not start" in str(starting.exception())
        clock.set(0)
        assert_recovers(cluster.start(), start, 1)

    clock.set(8 * DAY)
    with Cluster(folder, "--trust-clocks") as cluster:
        assert cluster.send([event("later", time=this_minute() + 8 * DAY)]).status in (200, 202)
        assert sum(map(impressions, read(cluster, start, this_minute() + MINUTE)["windows"])) == 2
        # The word is spent: nodes that start again with the same command don't follow another jump.
        cluster.kill(0, 1, 2)
        wall = Clock(tmp_path / "wall")
        wall.set(YEAR)
        cluster.restart(0, 1, 2, env=wall.env)
        wait_until(lambda: says(cluster, "over seven days"), "status to name the gap")
        assert read(cluster, start, start + MINUTE)["stale"]
        wall.set(8 * DAY)
        wait_until(lambda: not read(cluster, start, start + MINUTE)["stale"], "fresh answers")


def test_a_backup_through_a_gateway_whose_clock_is_ahead_names_no_time_to_come(tmp_path):
    with Cluster(tmp_path / "cluster", *FLAGS) as cluster:
        fit(cluster, tmp_path)[0].set(60 * MINUTE)
        for index in range(3):
            reply = wait_until(
                lambda at=index: (got := cluster.get("/v1/backup", node=at)).status == 200 and got, "200"
            )
            assert reply.json()["time"] <= time.time() * 1000
