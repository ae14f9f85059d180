"""After a stall, ad servers with one request in flight come back together, and stay together. On virtual time."""

import asyncio
from unittest.mock import patch

from kestrel.counting.decode import Router
from tests.gateway.stage import PARTITIONS
from tests.gateway.test_overload_by_a_surge import EVERY_S, body_of, send
from tests.gateway.test_slow_commits import on_virtual_time
from tests.known_bugs.expecting import known_bug, require
from tests.simulator import crowd
from tests.simulator.crowd import Crowd, CrowdedWorld

SERVERS, BODY = 150, body_of([*range(PARTITIONS)] * 2)
BUSY, COMMIT_S, STALLED_AT, STALL_S = 0.6, 0.1, 1.0, 1.0
REQUEST_S = BUSY * EVERY_S / SERVERS


async def catching_up_s(descriptor):
    def slow_add(router, body, document, add=Router.add):
        world.work(0.4 * REQUEST_S)
        return add(router, body, document)

    world, answers = CrowdedWorld(0, descriptor, Crowd(0, 0, False)), []
    costs = patch.multiple(crowd, SAVE_S=0.6 * REQUEST_S / len(BODY), READ_S=0, PARSE_S=0, ROUND_TRIP_S=COMMIT_S)
    with costs, patch.object(Router, "add", slow_add), patch("kestrel.ingest.endpoint.time", world.loop):
        tasks = [*map(asyncio.create_task, (world.ingest.run(), world.observe(), world.save()))]
        async with asyncio.TaskGroup() as senders:
            for _ in range(SERVERS):
                senders.create_task(send(world, BODY, 0, answers))
            await asyncio.sleep(STALLED_AT)
            tasks.pop().cancel()
            await asyncio.sleep(STALL_S)
            tasks.append(asyncio.create_task(world.save()))
        for task in tasks:
            task.cancel()
    assert not any(answer["refused"] or answer["unconfirmed"] for _, _, answer in answers)
    assert max(answered - due for due, answered, _ in answers if answered < STALLED_AT) < EVERY_S
    return max(answered for due, answered, _ in answers if answered - due > 0.35) - STALLED_AT - STALL_S


@known_bug("each sender gains only as much as its answers are quicker than 250 ms")
def test_a_stalls_backlog_drains_nearly_as_fast_as_the_spare_time_allows():
    least_s, took_s = STALL_S * BUSY / (1 - BUSY), on_virtual_time(catching_up_s)
    require(took_s < 1.5 * least_s, f"it took {took_s:.1f} s, and the spare time would allow {least_s:.1f}")
