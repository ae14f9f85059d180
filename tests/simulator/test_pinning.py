"""An invoice that spans many epochs."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.billing.leader import Issue, Verify
from kestrel.counting.epoch import Rules
from kestrel.settings import MINUTE_MS
from tests.simulator.analyst import Analyst
from tests.simulator.billing import Biller, set_rates
from tests.simulator.clients import Sender
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, soon


@pytest.mark.parametrize(("most_bytes", "records"), [(1 << 18, 1), (0, 4)])
def test_its_epochs_are_pinned_together_unless_they_are_too_large(most_bytes, records):
    async def story(world):
        analyst, biller, start = Analyst(world), Biller(world), world.start_ms // MINUTE_MS
        await asyncio.sleep(5)
        await biller.ask(set_rates(biller.number, biller.advertiser, cpm="2"))
        for number in range(4):
            analyst.create(rules=Rules((f"p{number}",)))
            await Sender(world).run(world.loop.time() + 2)
            await asyncio.sleep(58)
        timeline = leading(world, biller.number).timeline
        await soon(lambda: timeline.exact_until > timeline.schedule[-1][0], 120)
        period, before = (max(start, timeline.schedule[1][0]), timeline.exact_until), world.oracle.seen["Book"]
        with patch("kestrel.billing.leader._PINNED_BYTES", most_bytes):
            invoice = await biller.ask(Issue(biller.number, biller.advertiser, period))
        assert world.oracle.seen["Book"] - before == records + 1
        verdict = await biller.ask(Verify(biller.number, invoice["id"]), timeout=60)
        assert verdict["ok"] and not verdict["expired"]

    simulate(0, story)
