"""Bug 2226: when all disks and the metadata store go back to snapshots, only the books return from the journal."""

import contextlib

from kestrel.cluster.journal_lag import AskJournalLag
from kestrel.errors import Conflict
from tests.backup.model import acts
from tests.backup.model.acts import LATELY, LONG_AGO, clicks, with_history
from tests.backup.model.rig import simulated
from tests.backup.test_recording import LEAKED
from tests.known_bugs.expecting import known_bug, require


@contextlib.asynccontextmanager
async def undone_by_snapshots(cluster):
    """The block's work and an invoice are then only in the journal. The leader notices, and the operator confirms."""
    cluster.stop_all()
    images, items = acts.snapshot(cluster), dict(cluster.store.items)
    cluster.start_all()
    await cluster.await_leader()
    await acts.send(cluster, clicks("other", 5000, LONG_AGO[0], advertiser="other"))
    yield
    sent = await acts.invoice(cluster, LONG_AGO)
    assert await cluster.ask(AskJournalLag(0, 0.0)) == []
    cluster.crash_all()
    cluster.store.items = items
    for name, image in images.items():
        cluster.disks[name].images[0] = image
    cluster.start_all()
    await cluster.await_leader()
    assert await cluster.ask(AskJournalLag(0, 0.0)) == []
    assert await acts.invoice_ids(cluster) == {sent["id"]}
    await acts.confirm(cluster)


@known_bug("the abandoned positions are not marked as lost")
@simulated
async def test_billed_events_that_nobody_sends_again_are_not_refunded(site):
    async with undone_by_snapshots(cluster := await with_history(site, archive=True)):
        await acts.send(cluster, clicks("later", 400, LONG_AGO[0]))
    with contextlib.suppress(Conflict):
        total = (await acts.invoice(cluster, LATELY))["total"]
        require(total == "0.00", f"a period without traffic is invoiced at {total}")


@known_bug("later revocations are not taken back from the journal")
@simulated
async def test_a_revoked_token_stays_revoked(site):
    async with undone_by_snapshots(cluster := await with_history(site, archive=True)):
        await acts.revoke(cluster, LEAKED)
    require(LEAKED in cluster.node.view.revoked, "the revoked token is valid again")
