"""Equal long reads share an answer, but never one from before they were asked."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel.errors import Unavailable
from kestrel.serving.sharing import Sharing
from tests.backup.story import DAY
from tests.cluster import event, wait_until
from tests.serving.reading import MINUTE, impressions, this_minute


class Worker:
    def __init__(self):
        self.sharing, self._turn, self.open = Sharing(), asyncio.Lock(), asyncio.Event()
        self.state = self.jobs = 0

    def ask(self, key, error=None):
        async def read():
            async with self._turn:
                share, snapshot = self.sharing.begin(key), (key, self.state)
                await self.open.wait()
                await asyncio.sleep(0)
                if error:
                    raise error
                self.jobs += 1
                share(snapshot)
                return snapshot

        return asyncio.create_task(self.sharing.run(key, read))


async def test_only_those_that_waited_when_a_job_began_get_its_answer():
    worker = Worker()
    first = worker.ask("a")
    await asyncio.sleep(0)
    worker.state = 1
    later = [worker.ask(key) for key in 20 * "ab"]
    await asyncio.sleep(0)
    worker.open.set()
    assert await asyncio.gather(first, *later) == [("a", 0), *20 * [("a", 1), ("b", 1)]]
    assert worker.jobs == 3 and not worker.sharing._waiting


@pytest.mark.parametrize("error", [Unavailable("the worker ended"), TimeoutError()])
@pytest.mark.parametrize("steps", range(10))
async def test_a_read_that_fails_or_leaves_costs_the_others_nothing(error, steps):
    worker = Worker()
    before, failing, leaving, *others = worker.ask("b"), worker.ask("a", error), *(worker.ask("a") for _ in range(4))
    await asyncio.sleep(0)
    worker.open.set()
    for _ in range(steps):
        await asyncio.sleep(0)
    leaving.cancel()
    outcomes = await asyncio.gather(failing, *others, before, leaving, return_exceptions=True)
    assert outcomes[:4] == [error, *3 * [("a", 0)]] and not worker.sharing._waiting


def test_each_of_a_crowd_sees_what_it_has_just_saved(start_cluster):
    cluster, minute = start_cluster("--partitions", "1"), this_minute()

    def save_and_read(number):
        campaign, query = f"c{number}", {"advertiser": "a1", "from": minute - DAY, "to": minute + MINUTE}
        for count in range(1, 6):
            saved = [event(f"{number}-{count}", "a1", campaign, time=minute)]
            wait_until(lambda saved=saved: cluster.send(saved).status == 200)
            reply = wait_until(lambda: (got := cluster.get("/v1/counts", query)).status == 200 and got)
            assert reply.json()["windows"][-1]["campaigns"][campaign]["impressions"] == count
        return impressions(reply.json()["windows"][-1])

    with ThreadPoolExecutor(12) as pool:
        assert max(pool.map(save_and_read, range(12))) == 60
