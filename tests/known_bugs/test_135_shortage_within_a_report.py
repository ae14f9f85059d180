"""Bug 135: once a rule has raised on one event, a hidden shortage lets others of that advertiser's minute pass it."""

from kestrel.names import partition_of
from tests.known_bugs.expecting import Broken, known_bug
from tests.simulator import checking
from tests.simulator.clients import ADVERTISERS, Sender
from tests.simulator.run import simulate
from tests.simulator.test_rules_that_come_to_fail import check_exact_counts, short_of_descriptors, under_the_rule


@known_bug("a trial's report covers its advertiser's whole minute")
def test_a_bot_stays_invalid_beside_an_event_on_which_the_rule_raises():
    async def story(world):
        await under_the_rule(world)
        common = {"type": "click", "advertiser": ADVERTISERS[0], "campaign": "c1", "time": world.true_ms()}
        common |= {"user": "u1", "publisher": "p1"}
        await Sender(world).send([common | {"id": "odd", "user_agent": "odd"}])
        with short_of_descriptors({world.routes[partition_of(ADVERTISERS[0], world.settings.partitions)].leader}):
            await Sender(world).send([common | {"id": "bot", "user_agent": "bot"}])
            await check_exact_counts(world)

    try:
        simulate(0, story)
    except checking.Broken as error:
        assert "the counts differ from a recount" in str(error)
        raise Broken(f"the bot's click is valid: {error}") from None
