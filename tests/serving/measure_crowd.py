"""The CPU time of a new reader's first answer, without HTTP: `python -m tests.serving.measure_crowd`.

2,000 advertisers with ten campaigns and eight minutes of counts each poll once, and then open a stream of the last
hour, 1,000 a second. Gateway, leader and worker share one process, and what passes between them is encoded.
"""

import asyncio
import gc
import random
import tempfile
import time
from pathlib import Path
from typing import Any
from unittest.mock import patch

import uvloop
from msgspec import msgpack

from kestrel.archive import block
from kestrel.archive.recent import Recent
from kestrel.settings import MINUTE_MS
from kestrel.workers import wire
from tests.serving.site import Reader, Site, request
from tests.serving.world import START, World

READERS = 2000


class MeasuredSite(Site):
    worker_s = 0.0

    async def read(self, _: str, job: Any, *arguments: Any) -> Any:
        began = time.process_time()
        job, arguments = _piped((job, arguments))
        result = _piped(job(self.files.store, *arguments))
        self.worker_s += time.process_time() - began
        return result

    async def call(self, node: object, message: Any, reply_type: Any, *more: Any, **options: Any) -> Any:
        return msgpack.decode(msgpack.encode(await super().call(node, message)), type=reply_type)


def _piped(value: object) -> Any:
    return wire.unpack([b"".join(wire.pack(value)[2:])])


async def first_answer(site: Site, kind: str, advertiser: str) -> None:
    if kind == "poll":
        end = site.world.now // MINUTE_MS * MINUTE_MS
        assert (
            await site.reads.counts(request(advertiser=advertiser, from_=end - 5 * MINUTE_MS, to=end))
        ).status == 200
    else:
        (await site.reads.stream(request(advertiser=advertiser))).attach(Reader())


async def measure(world: World, kind: str) -> None:
    site, began = MeasuredSite(world), time.process_time()
    async with asyncio.TaskGroup() as tasks:
        for arrived, number in enumerate(random.Random(1).sample(range(READERS), READERS), 1):
            tasks.create_task(first_answer(site, kind, f"a{number}"))
            if arrived % 10 == 0:
                await asyncio.sleep(0.01)
    total, worker = (1e6 * seconds / READERS for seconds in (time.process_time() - began, site.worker_s))
    print(f"a first {kind}: {total:.0f} µs, of which {worker:.0f} in the worker")


def main() -> None:
    gc.set_threshold(50_000, 20, 100)
    with tempfile.TemporaryDirectory() as folder:
        world = World(Path(folder), 1)
        world.now = START * MINUTE_MS + 30_000
        for minute in range(8):
            names = [{"advertiser": f"a{n % READERS}", "campaign": f"c{n}"} for n in range(10 * READERS)]
            world.accept(
                [{"id": f"{minute}.{n}", "type": "click", "time": world.now} | each for n, each in enumerate(names)]
            )
            world.now += MINUTE_MS
            world._append(b"")
            while world.state.next_step():
                world.step()
        for kind in "poll", "stream":
            with patch.object(block, "_recent_pages", Recent(16 << 20)):
                uvloop.run(measure(world, kind))


if __name__ == "__main__":
    main()
