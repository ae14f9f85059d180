"""Bug 2360: the live state of a total budget leaves out what was invoiced for counts that have since been lost."""

from kestrel.billing.spend.messages import ReadBudgets
from tests.backup.model.rig import simulated
from tests.billing.test_budgets_after_a_loss import with_lost_counts
from tests.known_bugs.expecting import known_bug, require


@known_bug("the stream, spend and the page go by counts alone, and only invoices by what was billed")
@simulated
async def test_what_is_left_allows_for_invoices_whose_counts_are_lost(site):
    cluster = await with_lost_counts(site)
    (own,) = (await cluster.read(ReadBudgets(0, "acme")))["budgets"]
    require((left := own["budgets"]["total"]["left"]) == "30.00", f"{left} is left of 100, of which 70 were invoiced")
