"""Bug 2295: nothing says in which minutes of a billed period events were lost."""

from tests.backup.model import acts
from tests.backup.model.acts import LATELY, clicks, days_ago, is_journal_current
from tests.backup.model.rig import simulated, until
from tests.known_bugs.expecting import known_bug, require


@known_bug("a budget that began within the period is charged for all of its loss")
@simulated
async def test_a_budget_is_not_used_by_events_that_were_lost_before_it_began(site):
    cluster, period = await site.start("old", acts.NOW_MS, archive=True), (days_ago(80), days_ago(70))
    await acts.set_rates(cluster, 1)
    await acts.set_rates(cluster, 1, days_ago(72), budgets={"total": "500"})
    await acts.send(cluster, clicks("before", 300, period[0]))
    assert (await acts.invoice(cluster, period))["total"] == "300.00"
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.send(cluster, clicks("next", 400, LATELY[0]))
    await acts.confirm(cluster)
    total = (await acts.invoice(cluster, LATELY))["total"]
    require(total == "400.00", f"400 clicks under an unused budget of 500 are billed at {total}")
