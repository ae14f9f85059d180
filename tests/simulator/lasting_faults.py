"""One replica fails in a way that never heals. The other two are sound and reach each other, so they must go on."""

import asyncio
from itertools import count
from unittest.mock import patch

from kestrel.counting.decode import partition_of
from tests.simulator.clients import Sender
from tests.simulator.oracle import Broken

PATIENCE_S = 15.0
ROUNDS = 6


def is_injected(seed):
    """The lower seeds are those that other tests name."""
    return seed >= 1000 and seed % 5 == 1


async def story(world):
    random, number, names = world.random, partition_of("acme", world.settings.partitions), count()
    await _require_saving(world, names, "at first")
    while not all(map(world.recovered, world.names)):
        await asyncio.sleep(0.1)
    await asyncio.sleep(random.uniform(1, 3))
    bad, *sound = random.sample(world.routes[number].nodes, 3)
    links = [link for other in sound for link in ((bad, other), (other, bad))]
    world.cuts = {link for link in links if random.random() < 0.3}
    world.disks[bad].hung = not world.cuts or random.random() < 0.5
    fault = f"with cuts {sorted(world.cuts)} and {bad}'s disk {'hung' if world.disks[bad].hung else 'sound'}"
    for _ in range(ROUNDS):
        await _require_saving(world, names, fault)
        await asyncio.sleep(random.uniform(0, 3))
        # After crashes a takeover needs every replica's answer, so one of them must reach both others.
        in_reach = any(not world.cuts & {(bad, other), (other, bad)} for other in sound)
        upset = random.choice([_hiccup, _hiccup, _restart_cleanly, *[_crash] * 2 * in_reach])
        await upset(world, random.choice([sound, sound, [random.choice(sound)], [bad, *sound], [bad]]))
    await _require_saving(world, names, fault)


async def _hiccup(world, names):
    for name in names:
        world.processes[name].paused = True
    await asyncio.sleep(world.random.uniform(0.3, 2))
    for name in names:
        world.loop.resume(world.processes[name])
        await asyncio.sleep(world.random.uniform(0, 0.4))


async def _restart_cleanly(world, names):
    await _restart(world, names, lambda process: process.crash() if process.wal.disk.hung else process.stop())


async def _crash(world, names):
    await _restart(world, names, lambda process: process.crash())


async def _restart(world, names, end):
    for name in names:
        end(world.processes[name])
    for name in names:
        await asyncio.sleep(world.random.uniform(0, 0.5))
        world.start(name)


async def _require_saving(world, names, when):
    fields = {"type": "click", "advertiser": "acme", "campaign": "c1", "user": "u1", "publisher": "p1"}
    try:
        with patch("tests.simulator.clients.believed_leader", _true_leader):
            async with asyncio.timeout(PATIENCE_S):
                await Sender(world).send([{"id": f"e{next(names)}", "time": world.true_ms(), **fields}])
    except TimeoutError:
        raise Broken(f"N4: nothing was saved for {PATIENCE_S:g} s {when}: {world.routes}") from None


def _true_leader(world, number):
    return world.routes[number].leader or world.routes[number].nodes[0]
