"""Bug 2037: a cluster whose folders were all moved seems to be a copy, and so records nothing in the journal."""

from kestrel.cluster.journal_lag import AskJournalLag
from tests.backup.model import acts
from tests.backup.model.acts import LONG_AGO, is_journal_current, with_history
from tests.backup.model.rig import simulated
from tests.known_bugs.expecting import known_bug, require


@known_bug("a moved cluster can't be told from a copy, which rightly has no journal to wait for")
@simulated
async def test_cluster_wait_passes_only_once_the_journal_has_the_last_invoice(site):
    cluster = await with_history(site, archive=True)
    cluster.ownership.is_refused = True
    await acts.invoice(cluster, LONG_AGO)
    lacking = await cluster.ask(AskJournalLag(0, 0.0))
    require(lacking or is_journal_current(cluster), "the journal lacks an invoice, and is said to lack nothing")
