"""Real clusters of the releases that this one can't run beside. They crash, and this release takes over."""

import shutil
import sys
from http.client import HTTPException

import pytest

from kestrel import levels
from kestrel.names import partition_of
from tests.backup import story
from tests.cluster import Cluster, Etcd, event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute
from tests.upgrade.conftest import install, refused_start, start_with

STUCK_RESIZES = """
import asyncio, pathlib, sys
from kestrel.cli.main import main
from kestrel.partition.partition import Partition

FOLDER, propose = pathlib.Path(__file__).parent, Partition.propose

async def proposing(partition, record, *arguments, **options):
    step = f"{partition.number}-{type(record).__name__}"
    if (FOLDER / f"before-{step}").exists():
        (FOLDER / f"reached-{step}").touch()
        await asyncio.Future()
    return await propose(partition, record, *arguments, **options)

if __name__ == "__main__":
    Partition.propose = proposing
    sys.exit(main())
"""


@pytest.fixture
def store(request, tmp_path):
    """The flags that choose it."""
    if request.param == "sqlite":
        yield ()
    else:
        with Etcd(tmp_path / "etcd", 1) as etcd:
            yield "--etcd", etcd.location


class Sender:
    def __init__(self, cluster, advertisers):
        self.cluster, self.advertisers, self.sent = cluster, advertisers, []
        self.start = this_minute() - 120 * MINUTE

    def save_more(self, *times, only=()):
        pairs = [(name, time) for name in only or self.advertisers for time in times * 10]
        new = [event(f"e{len(self.sent) + n}", name, time=time) for n, (name, time) in enumerate(pairs)]
        save(self.cluster, new)
        self.sent += new

    def check(self):
        """All is there, and all is known as a duplicate."""
        for _ in "before resending", "after":
            for name in self.advertisers:
                query = {"advertiser": name, "from": self.start, "to": this_minute() + MINUTE}
                windows = story.read(self.cluster, "/v1/counts", query).json()["windows"]
                counted = sum(row["impressions"] for each in windows for row in each["campaigns"].values())
                assert counted == sum(each["advertiser"] == name for each in self.sent)
            save(self.cluster, self.sent)


def start_all(cluster, *command):
    for node in cluster.nodes:
        node["command"] = [*command, *node["command"][node["command"].index("node") :]]
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()


def take_over(cluster):
    cluster.cut_power(0, 1, 2)
    start_all(cluster, sys.executable, "-m", "kestrel")
    wait_until(lambda: {each["level"] for each in cluster.status()["nodes"]} == {levels.PREVIOUS}, "level 7")


def finish(cluster, sender):
    assert cluster.cli("cluster", "finish-upgrade").returncode == 0
    sender.save_more(sender.start, this_minute())
    sender.check()
    assert "This is a bug" not in (logs := cluster.logs(100_000)) and "counts differ" not in logs


@pytest.mark.parametrize(
    ("release", "store"),
    [*((each, "etcd") for each in ("0.1.0", "0.3.0", "0.4.0", "0.6.0")), ("0.4.0", "sqlite"), ("0.5.0", "sqlite")],
    indirect=["store"],
)
def test_an_old_cluster_is_taken_over_only_once_it_has_stopped_and_keeps_its_tail(start_cluster, release, store):
    cluster = start_with(old := install(release), start_cluster, "--partitions", "2", *store)
    sender = Sender(cluster, story.ADVERTISERS)
    sender.save_more(sender.start, this_minute())

    cluster.terminate(2)
    assert "node n0 still runs" in refused_start(cluster, 2, sys.executable)
    cluster.restart(2)
    cluster.wait_healthy()

    sender.save_more(this_minute())
    take_over(cluster)
    sender.check()

    cluster.kill(2)
    assert ("needs Kestrel 0.7.0" if release < "0.4.0" else "newer Kestrel") in refused_start(cluster, 2, old)
    cluster.wipe(2)
    assert "needs Kestrel 0.7.0" in refused_start(cluster, 2, old)
    cluster.restart(2)
    cluster.wait_healthy()
    finish(cluster, sender)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_old_nodes_that_were_paused_during_the_takeover_lose_nothing(start_cluster, release):
    cluster = start_with(install(release), start_cluster, "--partitions", "2")
    sender = Sender(cluster, story.ADVERTISERS)
    sender.save_more(sender.start, this_minute())
    cluster.terminate(2)
    cluster.pause(0, 1)
    cluster.nodes[2]["command"][0] = sys.executable
    cluster.restart(2)
    wait_until(lambda: b"0.7.0" in (cluster.node_dir(2) / "identity").read_bytes(), "the cluster's level to rise")
    cluster.resume(0, 1)
    # Whatever they confirm from now on must be kept. The rest is sent again, as by an ad server.
    late, unconfirmed = [event(f"late{n}", name) for n, name in enumerate(story.ADVERTISERS)], []
    for each in late:
        try:
            assert cluster.send([each], node=0, timeout=3).status == 200
        except (OSError, HTTPException, AssertionError):
            unconfirmed.append(each)
    wait_until(lambda: f"runs Kestrel {release}" in cluster.logs(100_000), "their refusal")
    take_over(cluster)
    sender.sent += late
    save(cluster, sender.sent[:1] + unconfirmed)
    sender.check()


def test_a_copy_is_taken_over_while_its_original_runs(start_cluster, tmp_path):
    original = start_with(install("0.5.0"), start_cluster, "--partitions", "2")
    sender = Sender(original, story.ADVERTISERS)
    sender.save_more(this_minute())
    original.kill(0, 1, 2)
    shutil.copytree(original.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("logs", "lock", "ballast"))
    original.restart(0, 1, 2)
    original.wait_healthy()
    with Cluster(tmp_path / "copy") as sender.cluster:
        sender.check()
    assert original.status()["level"] == 5


@pytest.mark.parametrize("store", ["etcd", "sqlite"], indirect=True)
def test_resizes_that_a_crash_of_0_5_0_cut_short_are_completed(start_cluster, store, tmp_path):
    """Each partition stops at another step, and has events in its logs that are in no archive."""
    resizes = [(1, 2, "Drained"), (1, 2, "Opened"), (2, 3, "Drained"), (2, 3, "Opened"), (2, 1, "Opened")]
    cluster = start_with(old := install("0.5.0"), start_cluster, "--partitions", str(len(resizes)), *store)
    by_partition = {partition_of(name, len(resizes)): name for name in map("a{}".format, range(99))}
    sender = Sender(cluster, [by_partition[number] for number in range(len(resizes))])
    (script := tmp_path / "stuck.py").write_text(STUCK_RESIZES)
    cluster.kill(0, 1, 2)
    start_all(cluster, old, str(script))

    def order(logs):
        for name, over in zip(sender.advertisers, logs, strict=True):
            assert cluster.post("/v1/spread", {"advertiser": name, "over": over}).status == 202

    def reach(logs):
        wait_until(lambda: tuple(each["logs"] for each in cluster.status()["partitions"]) == logs, "resizes", 120)

    before, after, steps = zip(*resizes, strict=True)
    order(before)
    reach(before)
    sender.save_more(sender.start, this_minute())
    for number, step in enumerate(steps):
        (tmp_path / f"before-{number}-{step}").touch()
    order(after)
    wait_until(lambda: len([*tmp_path.glob("reached-*")]) == len(steps), "each resize to reach its step", 120)
    still_open = [name for name, step in zip(sender.advertisers, steps, strict=True) if step == "Drained"]
    sender.save_more(this_minute(), only=still_open)

    take_over(cluster)
    reach(after)
    sender.check()
    finish(cluster, sender)
    assert ok(cluster.post("/v1/audit", {"from": sender.start, "to": sender.start + MINUTE}))["differences"] == []
