"""An operator who keeps changing the number of stripes, and a stand-in for the coordinator that places their logs."""

import asyncio

import msgspec

from kestrel.cluster import layouts
from kestrel.log.route import Route, Voter, Witness

COUNTS = (0, 1, 2, 2, 3, 4)


class Placements(dict):
    """Routes or plans. Those of ended stripes are not listed, but a fault that is under way can still look them up."""

    def __init__(self, items):
        super().__init__(items)
        self.ended = {}

    def __missing__(self, number):
        return self.ended[number]

    def __setitem__(self, number, value):
        dict.__setitem__(self.ended if number in self.ended else self, number, value)


def retires_slowly(seed):
    """Steps of past eras then take seconds, so that faults and further resizes meet retiring logs."""
    return seed >= 1000 and seed % 4 > 0


def wish(world, home, stripes):
    world.documents[f"{layouts.WISHES}{home}"] = msgspec.json.encode(layouts.Wish(stripes))
    world.announce()


async def inject(world, until):
    random, homes = world.random, range(world.settings.partitions)
    for home in homes:
        await asyncio.sleep(random.choice([0, random.uniform(0, 15)]))
        wish(world, home, random.choice(COUNTS[1:]))
    gap_s = random.choice([8, 25, 100])
    while (pause_s := random.expovariate(1 / gap_s)) < until - world.loop.time():
        await asyncio.sleep(pause_s)
        wish(world, random.choice(homes), random.choice(COUNTS))


def place(world):
    for layout in layouts.read_all(world.documents).values():
        for number in layout.stripes + layout.planned:
            if number not in world.routes:
                plan = world.plans[number] = world.random_plan(number)
                world.routes[number], world.witnesses[number] = Route(number, tuple(map(Voter, plan.nodes))), Witness()
    for number in [number for number in world.routes if layouts.has_ended(world.documents, number)]:
        world.oracle.merger.deleted(number)
        for table in world.routes, world.plans:
            table.ended[number] = table.pop(number)


def is_settled(world, home, timeline):
    spread, layout = timeline.spread, layouts.read(world.documents, home)
    is_published = layout.sets == (tuple(each.number for each in spread.stripes), ()) and not spread.retiring
    lost_until = loss.accepted_resume if (loss := world.routes[home].loss) else 0
    is_sound = spread.current.is_whole and not any(each.broken or each.planned < lost_until for each in spread.stripes)
    return is_published and is_sound and len(spread.stripes) == layouts.wish(world.documents, home).stripes


def destinations(timeline):
    return layouts.of_timeline(timeline).destinations
