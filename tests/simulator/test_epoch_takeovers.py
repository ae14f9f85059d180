"""The leader fails at each record of an epoch that overlaps a replay, while late and resent events keep coming.

Random faults seldom hit those few milliseconds. The oracle checks every answer, and the raw log must agree at the end.
"""

import asyncio
from collections import Counter, defaultdict
from unittest.mock import patch

import pytest

from kestrel.archive.minutes import Minutes
from kestrel.counting.decode import partition_of
from kestrel.counting.epoch import Rules
from kestrel.epochs.ordering import activate
from kestrel.partition.shard import Shard
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.slowpath.raw import read_records
from kestrel.slowpath.verdicts import History
from kestrel.timeline.records import Enforce, Prepare, Screened, Staged, Switch, decode_record
from tests.simulator.analyst import Analyst
from tests.simulator.clients import ADVERTISERS, HISTORY_MINUTES, Reader, Sender
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, soon

PATIENCE_S = 300
DOWN_S = 4


def failing_at(world, kind, how, failures):
    """Twice, just after such a record is proposed: so soon that it may or may not be committed."""
    propose = Shard.propose

    def fail(process):
        if how == "crash":
            process.crash()
            world.later(DOWN_S, world.start, process.name)
        else:
            world.cuts |= {pair for name in world.names for pair in ((process.name, name), (name, process.name))}
            world.later(DOWN_S, world.cuts.clear)

    async def proposing(partition, record):
        is_calm = not failures or (
            world.loop.time() > failures[-1] + 2 * DOWN_S and all(map(world.recovered, world.names))
        )
        if isinstance(record, kind) and len(failures) < 2 and is_calm:
            failures.append(world.loop.time())
            world.later(world.random.choice([0, 0.002, 0.005, 0.05]), fail, partition.node)
        return await propose(partition, record)

    return patch.object(Shard, "propose", proposing)


def arrived_during_recounts(world):
    """How many records came between a `Prepare` and its `Enforce`, by whether they are late and duplicates."""
    arrived = Counter()
    for number, entries in world.oracle.entries.items():
        recounting, records = False, {position: rest for position, _, _, *rest in world.oracle.records[number]}
        for position, count, _, payload in sorted(entries.values()):
            if position in records:
                arrived.update(tuple(records[at]) for at in range(position, position + count) if recounting)
            elif payload and isinstance(record := decode_record(payload), Prepare | Enforce):
                recounting = isinstance(record, Prepare)
    return arrived


def check_raw_log(world, advertiser):
    partition = leading(world, number := partition_of(advertiser, world.settings.partitions))
    timeline, counts = partition.timeline, defaultdict(lambda: defaultdict(lambda: [0, 0, 0, 0]))
    history = History(partition.node.files.store, timeline.settings, advertiser, timeline.select("archive"))
    records, _ = read_records(history, Minutes(0, END_OF_TIME), 0, timeline.archived, 10**6)
    verdicts = history.judge(records, timeline.schedule)[0].to_pylist()
    for each, verdict in zip(records.to_pylist(), verdicts, strict=True):
        if verdict != "duplicate":
            kind = (each["type"] == "click") + 2 * (verdict == "invalid")
            counts[each["time"] // MINUTE_MS][each["campaign"]][kind] += 1
    for minute, found in counts.items():
        epoch = timeline.epoch_of(minute).number
        assert found == world.oracle.recount(number, advertiser, minute, epoch, timeline.archived)


@pytest.mark.parametrize("how", ["crash", "cut"])
@pytest.mark.parametrize("kind", [Prepare, Screened, Enforce, Staged, Switch], ids=lambda kind: kind.__name__)
def test_the_promises_hold_through_a_takeover_at(kind, how):
    arrived = Counter()

    async def story(world):
        world.custom_rule = kind is Screened
        analyst, failures = Analyst(world), []

        async def everywhere(condition):
            await soon(
                lambda: all((p := leading(world, n)) and condition(p.timeline) for n in world.routes), PATIENCE_S
            )

        async def enforce(rules):
            number = analyst.create(rules=rules).epoch.number
            await everywhere(lambda timeline: timeline.in_force.number == number)

        async with asyncio.TaskGroup() as tasks:
            clients = [tasks.create_task(Reader(world).run()), tasks.create_task(Reader(world).chase_old_leaders())]
            clients += [tasks.create_task(Sender(world).run(float("inf"))) for _ in range(2)]
            await asyncio.sleep(5)
            with failing_at(world, kind, how, failures):
                start = world.start_ms // MINUTE_MS - HISTORY_MINUTES
                replay = analyst.create(start, Rules(("p1",), max_clicks_per_user=1))
                await enforce(Rules(("p2",), max_clicks_per_user=2))
                await everywhere(lambda timeline: timeline.replay and timeline.replay.rounds)
                await enforce(Rules(("p3",)))
                analyst.store(activate(replay, analyst.orders, True))
                await enforce(Rules(max_clicks_per_user=1))
                await everywhere(lambda timeline: timeline.has_finished(replay.epoch.number, replays=True))
                await asyncio.sleep(3 * DOWN_S)
            for client in clients:
                client.cancel()
        took_over = failures and sum(route.term for route in world.routes.values()) > len(world.routes)
        assert took_over or seed >= 3
        await everywhere(lambda timeline: timeline.epoch_of(start).number == 2 and timeline.in_force.number == 5)
        for advertiser in ADVERTISERS:
            while not await Reader(world).read(advertiser, True):
                await asyncio.sleep(1)
            check_raw_log(world, advertiser)
        if took_over:
            arrived.update(arrived_during_recounts(world))

    every_kind = {(late, duplicate) for late in (False, True) for duplicate in (False, True)}
    # Every seed must keep the promises. Further ones run only until each kind of record has met a recount.
    for seed in range(12):
        if seed < 3 or arrived.keys() != every_kind:
            simulate(seed, story)
    assert arrived.keys() == every_kind
