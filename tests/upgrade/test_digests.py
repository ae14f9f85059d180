"""A replica compares its counts with the digest in a cutover, whichever release has written that."""

import pickle
import subprocess
import sys
import time
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from kestrel.counting import tallies
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch
from kestrel.slowpath.step import Step
from tests.backup import story
from tests.cluster import event, wait_until
from tests.measures import test_rows as rows
from tests.serving.reading import MINUTE, save
from tests.serving.world import World
from tests.upgrade.conftest import install, start_with, switch

OLD_DIGESTS = """
import pickle, sys
from kestrel.counting import tallies
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Rules
sums, views, cases = pickle.load(sys.stdin.buffer)
for most_keys, batches, doublings in cases:
    tallies.VIEW_KEYS, own = most_keys, Counter()
    for batch in batches:
        own.add(Columns.from_rows(batch), [(0, Epoch(2, Rules(block_publishers=("p3",)), sums=sums, views=views))])
    for _ in range(doublings):
        own.load(own.table())
    print(own.digest(0, 2**30))
"""


def test_the_digest_of_level_5_is_that_of_the_real_release(monkeypatch):
    cases, digests = [], []
    epoch = replace(rows.EPOCH, sums={"impression": "price", "click": "price", "conversion": "revenue"})
    for seed in range(24):
        random, counter = Random(seed), Counter()
        monkeypatch.setattr(tallies, "VIEW_KEYS", most_keys := random.choice([3, 25, 10_000]))
        rows.shelve_early(monkeypatch, random.choice([0, 20_000, 2**30]), random.choice([1, 100]))
        batches, doublings = [bytes(rows.packed(rows.traffic(random, 20))) for _ in range(15)], seed % 2 * 20
        for batch in batches:
            counter.add(Columns.from_rows(batch), [(0, epoch)])
        for _ in range(doublings):  # Then the sums need their high words.
            counter.load(rows.series_of(counter.tallies).to_table(counter.table().schema))
        digests.append([*counter.tallies.digest_of_level_5(0, 2**30)][-1])
        cases.append((most_keys, batches, doublings))
    printed = subprocess.check_output(
        [install("0.5.0"), "-P", "-c", OLD_DIGESTS], input=pickle.dumps((epoch.sums, epoch.views, cases))
    )
    assert [*map(int, printed.split())] == digests


@pytest.mark.parametrize("differs", [False, True])
def test_shelved_windows_are_compared_over_the_next_entries(differs, tmp_path, monkeypatch):
    rows.shelve_early(monkeypatch)
    monkeypatch.setattr(tallies, "DIGESTED_KEYS", 1)
    monkeypatch.setattr("tests.serving.world.Step", partial(Step, linear_digest=False))  # As in an old log's tail.
    world = World(tmp_path, 1)
    world.timeline.schedule = [(0, Epoch(1, views={"sites": ("site",)}))]
    for name in "abcde":
        world.accept([event(name, name, time=world.now, site="s")])
    if differs:
        world.fold.counter.load(world.fold.table().slice(5, 1))
    world.settle()
    assert not world.state.differences
    for _ in range(10):
        world.tick()
    assert world.state.differences == differs


def test_sums_and_views_raise_no_alarm_among_mixed_nodes(start_cluster, previous):
    cluster = start_with(previous, start_cluster, "--partitions", "6", "--lateness", "2s")
    order = {"rules": {}, "sums": {"impression": "price"}, "views": {"geo": ["country"]}}
    assert cluster.post("/v1/epochs", order).status == 202
    story.reach(cluster, 2, "active")
    switch(cluster, 0, sys.executable)
    end, advertisers = (int(time.time() + 5) // 60 + 1) * MINUTE, [f"a{number}" for number in range(30)]
    fields = {"type": "impression", "price": 1, "country": "DE", "time": end - MINUTE}
    save(cluster, [event("e", name, **fields) for name in advertisers])
    for name in advertisers:
        query = {"advertiser": name, "from": end - MINUTE, "to": end}
        read = lambda query=query: story.read(cluster, "/v1/counts", query).json()["windows"][0]  # noqa: E731
        wait_until(lambda read=read: read()["kind"] == "exact", "the closing", 240)
    save(cluster, [event("later", name) for name in advertisers])
    cluster.wait_healthy()
    assert "fast and exact counts differ" not in cluster.logs(100_000)
