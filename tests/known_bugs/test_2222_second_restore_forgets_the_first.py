"""Bug 2222: a second restore of a backup takes nothing over from the cluster that was first restored from it."""

from kestrel.cluster.journal_lag import AskJournalLag
from tests.backup.model import acts
from tests.backup.model.acts import LONG_AGO, with_history
from tests.backup.model.rig import simulated
from tests.known_bugs.expecting import known_bug, require


@known_bug("without the same etcd, nothing names a successor, although its journal is in the same bucket")
@simulated
async def test_the_first_restored_clusters_invoice_is_taken_back_or_named(site):
    backup = await acts.back_up(first := await with_history(site, archive=True))
    await acts.restore(second := await acts.start_successor(site, first, backup, "second"), backup)
    await acts.confirm(second)
    await acts.set_rates(second, "0.2", LONG_AGO[0])
    sent = await acts.invoice(second, LONG_AGO)
    assert await second.ask(AskJournalLag(0, 0.0)) == []
    site.etcd.clear()
    notes = await acts.restore(third := await acts.start_successor(site, second, backup, "third"), backup)
    await acts.confirm(third)
    if sent["id"] not in notes:
        again = await acts.invoice(third, LONG_AGO)
        require(again["id"] == sent["id"], f"a period was billed at {sent['total']}, and again at {again['total']}")
