"""Bug 2227: after an accepted loss without a bucket, only a cut of retention waits for the operator."""

import asyncio

from kestrel.errors import Expired
from kestrel.settings import MINUTE_MS
from tests.backup.model import acts
from tests.backup.model.acts import clicks
from tests.backup.model.rig import simulated, until
from tests.known_bugs.expecting import Broken, known_bug


@known_bug("ordinary expiry goes on while the first rates are lost")
@simulated
async def test_counts_can_be_billed_once_their_lost_rates_are_set_again(site):
    cluster, minute = await site.start("old", acts.NOW_MS), acts.NOW_MS // MINUTE_MS - 118
    await acts.send(cluster, clicks("old", 1000, minute))
    await acts.set_retention(cluster, 120 * MINUTE_MS)
    await until(lambda: cluster.timeline.floor >= minute - 2)
    left = acts.snapshot(cluster)
    await acts.set_rates(cluster, 1)
    await acts.lose_disks(cluster, left=left)
    await asyncio.sleep(300)
    await acts.set_rates(cluster, 1)
    await acts.confirm(cluster)
    try:
        assert (await acts.invoice(cluster, (minute - 2, minute + 60)))["total"] == "1000.00"
    except Expired as error:
        raise Broken(f"1,000 clicks that had a price can't be billed: {error}") from error
