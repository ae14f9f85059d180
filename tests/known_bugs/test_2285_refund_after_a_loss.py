"""Bug 2285: counts can't tell duplicates that a replay has found from events that were lost."""

from tests.backup.model import acts
from tests.backup.model.acts import LATELY, LONG_AGO, is_journal_current, with_history
from tests.backup.model.rig import simulated, until
from tests.known_bugs.expecting import known_bug, require
from tests.simulator.analyst import BY_PUBLISHER


@known_bug("under a plugin's definition, a fall in a billed period's counts is not taken for a loss")
@simulated
async def test_lost_events_are_not_refunded_after_a_replay_under_a_plugin(site):
    cluster = await with_history(site, archive=True)
    await acts.invoice(cluster, LONG_AGO)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.confirm(cluster)
    await acts.block(cluster, [], LONG_AGO[0], definition=BY_PUBLISHER)
    total = (await acts.invoice(cluster, LATELY))["total"]
    require(total != "-1000.00", "all 1,000 lost clicks are refunded")
