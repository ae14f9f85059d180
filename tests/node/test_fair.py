import asyncio
from collections import Counter

import pytest

from kestrel import limits
from kestrel.errors import Overloaded
from kestrel.workers.fair import FEW_JOBS, LAST_RESORT_S, FairQueue, Haste


class Worker:
    """Its clock moves only by the jobs that it runs."""

    def __init__(self, slots=1, slots_each=1):
        self.now, self.served, self.open = 0.0, [], asyncio.Event()
        self.queue = FairQueue(slots, slots_each, lambda: self.now)

    def ask(self, client, seconds=1.0, prompt=False):
        async def job():
            async with self.queue.turn(client, Haste() if prompt is True else prompt or None):
                self.served.append(client)
                await self.open.wait()
                await asyncio.sleep(0)
                self.now += seconds

        return asyncio.create_task(job())

    async def finish(self, jobs):
        await asyncio.sleep(0.01)
        self.open.set()
        return await asyncio.gather(*jobs, return_exceptions=True)


async def test_clients_get_equal_time_whatever_the_size_of_their_jobs():
    worker = Worker()
    await worker.finish([worker.ask(client, size) for client, size in (("big", 10), ("small", 1)) for _ in range(60)])
    assert Counter(worker.served[:55]) == {"big": 5, "small": 50}


async def test_a_newcomer_waits_only_for_the_job_that_is_running():
    worker = Worker()
    await worker.finish([*(worker.ask("flood") for _ in range(50)), worker.ask("newcomer")])
    assert worker.served.index("newcomer") == 1


async def test_one_client_cannot_take_every_slot():
    worker = Worker(slots=4, slots_each=2)
    jobs = [worker.ask("flood") for _ in range(10)]
    await asyncio.sleep(0.01)
    assert len(worker.served) == 2
    assert await worker.finish(jobs) == [None] * 10


async def test_past_the_limits_the_heaviest_client_is_refused(monkeypatch):
    monkeypatch.setattr(limits, "WAITING_READS", 6)
    monkeypatch.setattr(limits, "WAITING_READS_EACH", 5)
    worker = Worker()
    outcomes = await worker.finish([*(worker.ask("flood") for _ in range(8)), worker.ask("a"), worker.ask("b")])
    assert Counter(worker.served) == {"flood": 5, "a": 1, "b": 1}
    assert sum(isinstance(outcome, Overloaded) for outcome in outcomes) == 3


@pytest.mark.parametrize("steps", range(6))
async def test_clients_that_leave_at_any_moment_free_their_turns(steps):
    worker = Worker()
    worker.open.set()
    jobs = [worker.ask(client) for client in "aabb"]
    for _ in range(steps):
        await asyncio.sleep(0)
    for job in jobs:
        job.cancel()
    await worker.finish(jobs)
    await asyncio.wait_for(worker.ask("a"), 5)
    assert worker.queue.waiting == 0


async def test_prompt_jobs_that_would_wait_long_are_refused_once_the_first_has_shown_their_length():
    worker = Worker()
    jobs = [worker.ask(f"flood{n}", 0.1, prompt=True) for n in range(4) for _ in range(60)]
    jobs += [worker.ask("light", 0.1, prompt=True) for _ in range(FEW_JOBS)]
    outcomes = await worker.finish(jobs)
    assert worker.now <= limits.READ_WAIT_S + 1 and worker.served.count("light") == FEW_JOBS
    assert sum(isinstance(each, Overloaded) for each in outcomes) == len(jobs) - len(worker.served)


async def test_a_job_that_is_too_old_for_a_timely_refusal_is_served():
    worker = Worker()
    jobs = [worker.ask("a", 0.001 if n == 0 else 1, prompt=True) for n in range(8)]
    await asyncio.sleep(0.01)
    worker.now += 0.6
    assert await worker.finish(jobs) == [None] * 8
    assert worker.now > 2 * limits.READ_WAIT_S


async def test_a_heavy_clients_first_job_is_refused_at_once_unless_it_is_overdue():
    worker = Worker()
    await worker.finish([worker.ask("a", 1)])
    worker.open.clear()
    hastes = Haste(), Haste(is_heavy=True), Haste(), Haste(overdue_s=1)
    outcomes = await worker.finish([worker.ask(f"a{n}", 1, haste) for n, haste in enumerate(hastes)])
    assert [type(each) is Overloaded for each in outcomes] == [False, True, False, False]


async def test_the_first_jobs_of_a_crowd_are_judged_as_its_later_ones():
    worker = Worker()
    await worker.finish([worker.ask("a", 0.2)])
    worker.open.clear()
    rival = worker.ask("a", 0.2)
    await worker.finish([rival, *(worker.ask("crowd", 0.2, Haste(is_heavy=number > 10)) for number in range(12))])
    assert worker.served.count("crowd") == 2


async def test_many_short_prompt_jobs_all_run():
    worker = Worker()
    assert await worker.finish([worker.ask("a", 0.01, prompt=True) for _ in range(60)]) == [None] * 60


@pytest.mark.parametrize("has_ended", [True, False])
async def test_short_jobs_are_not_judged_by_the_length_of_another_clients(has_ended):
    worker = Worker()
    export = worker.ask("exporter", 2 if has_ended else 0)
    await asyncio.sleep(0.01)
    if has_ended:
        await worker.finish([export])
        worker.open.clear()
    else:
        worker.now += 1.5
    assert await worker.finish([worker.ask("reader", 0.04, prompt=True) for _ in range(8)]) == [None] * 8


async def test_a_burst_is_not_judged_by_an_export_that_ended_long_ago():
    worker = Worker()
    await worker.finish([worker.ask("exporter", 3)])
    worker.open.clear()
    worker.now += 8
    burst = [worker.ask("reader", 0.014, Haste(is_heavy=number > 16)) for number in range(20)]
    assert await worker.finish(burst) == [None] * 20


@pytest.mark.parametrize("count", [3, 5, 12])
async def test_a_light_readers_few_jobs_wait_out_any_exports(count):
    worker = Worker()
    exports = [worker.ask(f"exporter{number}", 2.4) for number in range(5)]
    reads = [worker.ask("light", 0.014, prompt=True) for _ in range(count)]
    assert await worker.finish(exports + reads) == [None] * (5 + count)


@pytest.mark.parametrize(("trickle", "rivals"), [(0, 0), (3, 0), (3, 1)])
async def test_a_burst_is_not_judged_by_an_export_that_has_just_ended_on_a_worker_in_use(trickle, rivals):
    worker = Worker()
    await worker.finish([worker.ask("exporter", 3)])
    for _ in range(trickle):
        worker.now += 0.8
        await worker.finish([worker.ask("trickle", 0.014)])
    worker.open.clear()
    jobs = [worker.ask("trickle", 0.014) for _ in range(2 * rivals)]
    jobs += [worker.ask("reader", 0.014, Haste(is_heavy=number > 16)) for number in range(50)]
    assert await worker.finish(jobs) == [None] * len(jobs)


async def test_only_a_crowd_loses_jobs_that_are_long_overdue():
    worker = Worker()
    outcomes = await worker.finish([worker.ask("crowd", 1, Haste(True, overdue_s=1)) for _ in range(20)])
    assert outcomes.count(None) == worker.now <= LAST_RESORT_S + 2


@pytest.mark.parametrize("count", [30, 60])
async def test_a_burst_that_has_the_worker_to_itself_is_served_whole(count):
    worker = Worker()
    burst = [worker.ask("reader", 0.025, Haste(is_heavy=number > 16)) for number in range(count)]
    assert await worker.finish(burst) == [None] * count


@pytest.mark.parametrize(("names", "each"), [("a", 100), ("ab", 30)])
async def test_a_crowd_that_has_lost_a_job_or_has_rivals_may_wait_only_briefly(names, each):
    worker = Worker()
    await worker.finish([worker.ask(name, 0.025, Haste(is_heavy=True)) for _ in range(each) for name in names])
    assert 0.4 < worker.now < 0.7
