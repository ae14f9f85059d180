"""Bug 263: a rule that has come to raise on every event and node stops its partition at the next restart."""

import asyncio
from unittest.mock import patch

from kestrel.counting import custom
from kestrel.counting.sandbox import Trial
from tests.known_bugs.expecting import known_bug, require
from tests.simulator import custom_rule
from tests.simulator.clients import ADVERTISERS, Sender
from tests.simulator.run import simulate
from tests.simulator.test_rules_that_come_to_fail import under_the_rule


@known_bug("a rule that raises on a bare event is taken to lack a file on that machine alone, and is never suspended")
def test_the_partition_saves_events_again():
    def raises_on_all(_sandbox, _name, _parameters, table, _seconds):
        return Trial(None, raised=range(len(table)))

    async def story(world):
        await under_the_rule(world)
        world.oracle.exemptible = custom_rule.AGENTS
        click = {"type": "click", "advertiser": ADVERTISERS[0], "campaign": "c1", "time": world.true_ms()}
        click |= {"user": "u1", "publisher": "p1", "user_agent": "human"}
        await Sender(world).send([click | {"id": "before"}])
        with (
            patch.object(custom.BoundRule, "_call", side_effect=ValueError("its data file is damaged")),
            patch.object(custom_rule.Sandbox, "attempt", raises_on_all),
        ):
            custom._check.cache_clear()  # Simulated nodes share it, while a new process begins without it.
            for process in [*world.processes.values()]:
                process.stop()
                world.start(process.name)
            sending = asyncio.create_task(Sender(world).send([click | {"id": "after", "time": world.true_ms()}]))
            await asyncio.wait([sending], timeout=120)
            require(sending.done(), "no event was saved in two minutes")

    simulate(0, story)
