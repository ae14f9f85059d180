"""What is left of two bugs of clusters that go back."""

import asyncio

from tests.backup.model import acts
from tests.backup.model.rig import simulated, until
from tests.known_bugs.expecting import known_bug, require


@known_bug("bug 2221: the minutes that a partition lost with all its disks are not marked as incomplete")
@simulated
async def test_an_invoice_for_lost_minutes_says_that_it_is_incomplete(site):
    cluster = await acts.with_history(site)
    await acts.lose_disks(cluster)
    await acts.set_rates(cluster, 1)
    await until(lambda: cluster.timeline.exact_until)
    issued = await acts.invoice(cluster, acts.LONG_AGO)
    require(issued.get("incomplete"), f"1,000 lost clicks are billed at {issued['total']}, with no mark")


@known_bug("bug 2226: after a return to snapshots, later revocations are not taken back from the journal")
@simulated
async def test_a_revocation_in_the_journal_outlasts_a_return_to_snapshots(site):
    cluster = await acts.with_history(site, archive=True)
    items = dict(cluster.store.items)
    await acts.revoke(cluster, token := "b" * 16)
    await asyncio.sleep(2)
    assert any(token in key for key in site.objects.contents)
    cluster.store.items = {key: each for key, each in cluster.store.items.items() if key in items}
    await acts.stand_still(cluster, 1000)
    await asyncio.sleep(15)
    require(token in cluster.node.view.revoked, "the revoked token works again")
