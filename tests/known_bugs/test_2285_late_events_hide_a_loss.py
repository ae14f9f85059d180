"""Bug 2285: a billed period's loss is judged by its figures, since the books keep no ids."""

from tests.backup.model import acts
from tests.backup.model.acts import LATELY, LONG_AGO, clicks, is_journal_current, with_history
from tests.backup.model.rig import simulated, until
from tests.known_bugs.expecting import known_bug, require


@known_bug("late events of the same campaign, type and price pass for the lost ones")
@simulated
async def test_late_events_are_billed_beside_as_many_lost_ones(site):
    cluster = await with_history(site, archive=True)
    assert (await acts.invoice(cluster, LONG_AGO))["total"] == "1000.00"
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.send(cluster, clicks("late", 1200, LONG_AGO[0]))
    await acts.confirm(cluster)
    total = (await acts.invoice(cluster, LATELY))["total"]
    require(total in ("0.00", "1200.00"), f"the period neither stays as billed nor gains 1,200 late clicks: {total}")
