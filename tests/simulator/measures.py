"""Gives any story an added type, sums and a view, and compares every answer with a naive model."""

import asyncio
import contextlib
import json
from random import Random
from unittest.mock import patch

from kestrel.archive import overflow
from kestrel.counting import tallies
from kestrel.counting.decode import Router, partition_of
from kestrel.counting.epoch import Epoch, FineSum
from kestrel.errors import KestrelError
from kestrel.serving.counts import ReadCounts
from kestrel.serving.windows import Query
from kestrel.times import parse_minute
from tests.measures.model import AMOUNTS, KEYS, Model, as_lines, counts_of
from tests.simulator import analyst, clients
from tests.simulator.clients import ADVERTISERS, HISTORY_MINUTES, Sender, believed_leader
from tests.simulator.oracle import require
from tests.simulator.process import call

FINE = FineSum("price")
SUMS = {"impression": "price", "conversion": FINE}, {"click": "price"}, {"impression": FINE, "click": FINE}
KNOWN = "id", "type", "advertiser", "campaign", "time", "user", "publisher"


def declaring(number, *rest, **named):
    return Epoch(number, *rest, **named, sums=SUMS[number % 3], views={"geo": ("country", "campaign")})


def with_fields(event):
    """They follow from its id and time, so a copy with another time has others."""
    random = Random(f"{event['id']} {event['time']}")
    return {name: event[name] for name in KNOWN} | {"price": random.choice(AMOUNTS), "country": random.choice(KEYS[:8])}


def route(sender, events):
    router = Router(sender.world.settings.partitions, lambda: ("conversion",))
    router.add(as_lines(map(with_fields, events)), False)
    return router.drain()


def check(world, most_keys, advertiser, window, cursor, view=""):
    minute, number, is_exact = parse_minute(window["start"]), window["epoch"], window["kind"] == "exact"
    log = [
        with_fields(event)
        for position, event, at, late, duplicate in world.oracle.records[
            partition_of(advertiser, world.settings.partitions)
        ]
        if at == minute and position <= window.get("through", cursor) and not duplicate and (is_exact or not late)
    ]
    epoch = declaring(number, world.oracle.rules[number]) if number > 1 else Epoch(1)
    expected = Model(log, lambda _: epoch, 0, most_keys).window(advertiser, minute, minute + 1, view)
    require(counts_of(window) == expected, "P3: sums or views differ from a recount", window, expected)
    world.oracle.seen[f"{window['kind']} {view or 'sums'}"] += bool(log) and number > 1
    world.oracle.seen["overflow"] += "overflow" in window


async def read_views(world, most_keys):
    random = Random(world.start_ms)
    while True:
        await asyncio.sleep(random.expovariate(3))
        advertiser, now = random.choice(ADVERTISERS), world.true_ms() // 60_000
        minute = random.choice([now, now - 1, now - random.randrange(HISTORY_MINUTES)])
        number, query = (
            partition_of(advertiser, world.settings.partitions),
            Query(advertiser, None, [minute, minute + 1], view="geo"),
        )
        try:
            answer = await call(
                world, "client", believed_leader(world, number), ReadCounts(query, False, partition=number), 1.5
            )
        except KestrelError:
            continue
        check(world, most_keys, advertiser, json.loads(bytes(answer.windows)), answer.watermark.position, "geo")


@contextlib.asynccontextmanager
async def added(world, most_keys):
    """Every new epoch declares them. The oracle goes on checking impressions and clicks, and is shown nothing else."""
    oracle, draw = world.oracle, Sender.event
    basic_window, basic_recount = oracle._window, oracle.recount

    def event(sender):
        drawn = draw(sender)
        return drawn | {"type": "conversion"} if drawn["id"].endswith(("3", "7")) else drawn

    def recount(partition, *scope, **options):
        others = [record for record in oracle.records[partition] if record[1]["type"] != "conversion"]
        with patch.dict(oracle.records, {partition: others}):
            return basic_recount(partition, *scope, **options)

    def window(reader, partition, advertiser, shown, cursor, saved):
        check(world, most_keys, advertiser, shown, cursor)
        basic = {name: {k: v for k, v in each.items() if k != "types"} for name, each in shown["campaigns"].items()}
        campaigns = {name: each for name, each in basic.items() if any(each.values())}
        basic_window(reader, partition, advertiser, shown | {"campaigns": campaigns}, cursor, saved)

    for each in (
        patch.multiple(oracle, _window=window, recount=recount),
        patch.multiple(Sender, event=event, _route=route),
        patch.object(analyst, "Epoch", declaring),
        patch.object(clients, "Epoch", declaring),
        patch.object(tallies, "VIEW_KEYS", most_keys),
        patch.object(overflow, "VIEW_KEYS", most_keys),
    ):
        world.until_the_end.enter_context(each)
    async with asyncio.TaskGroup() as tasks:
        reading = tasks.create_task(read_views(world, most_keys))
        yield
        reading.cancel()


def added_to(story, has_operator):
    """A story without an operator gets one epoch at its start."""

    async def told(world):
        async with added(world, world.random.choice([10_000, 6])):
            if not has_operator:
                analyst.Analyst(world).create()
            await story(world)

    return told
