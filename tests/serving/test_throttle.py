"""A gateway refuses, by its own clock, the long reads that a leader would refuse too late."""

import asyncio
import time

from kestrel.errors import Overloaded
from kestrel.serving.throttle import Throttle
from tests.serving.test_channel import on_virtual_clock


class Leader:
    """One slow worker, whose refusals take a second to arrive."""

    def __init__(self):
        self._worker, self._waiting, self.throttle = asyncio.Lock(), 0, Throttle()

    async def read(self, haste):
        if self._waiting >= 4 and not haste.overdue_s:
            await asyncio.sleep(1)
            raise Overloaded("the queue is full")
        self._waiting += 1
        async with self._worker:
            await asyncio.sleep(0.1)
        self._waiting -= 1

    async def ask(self, name):
        """Whether it was answered, and after how long."""
        began = time.monotonic()
        try:
            await self.throttle.run(name, "days", self.read, began)
        except Overloaded:
            await asyncio.sleep(began + 0.5 - time.monotonic())  # As the server does.
            return False, time.monotonic() - began
        return True, time.monotonic() - began


def test_a_flood_gets_answers_or_timely_refusals_and_leaves_nothing_behind(monkeypatch):
    async def story():
        leader, outcomes, until = Leader(), [], time.monotonic() + 20

        async def client():
            while time.monotonic() < until:
                outcomes.append(await leader.ask("flood"))

        await asyncio.gather(*(client() for _ in range(40)))
        refusals = [seconds for is_answered, seconds in outcomes if not is_answered]
        assert len(refusals) > 500 and max(refusals) < 0.8
        assert len(outcomes) - len(refusals) > 100
        assert [each for each, _ in await asyncio.gather(*(leader.ask("flood") for _ in range(4)))] == [True] * 4

    on_virtual_clock(story(), monkeypatch)


def test_readers_that_leave_give_their_places_back(monkeypatch):
    async def story():
        leader = Leader()
        for _ in range(50):
            readers = [asyncio.create_task(leader.ask("flood")) for _ in range(12)]
            await asyncio.sleep(1.2)
            for reader in readers:
                reader.cancel()
            await asyncio.gather(*readers, return_exceptions=True)
            assert not leader.throttle._advertisers

    on_virtual_clock(story(), monkeypatch)
