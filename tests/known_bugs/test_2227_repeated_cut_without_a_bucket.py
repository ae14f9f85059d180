"""Bug 2227: without a bucket, a cut that `trust-disks` repeats drops counts whose rates were lost."""

import asyncio

from kestrel.errors import Expired
from tests.backup.model import acts
from tests.backup.model.acts import LONG_AGO, NOW_MS, clicks
from tests.backup.model.rig import DAY_MS, simulated
from tests.known_bugs.expecting import Broken, known_bug, require


@known_bug("only a journal holds expiry after an accepted loss")
@simulated
async def test_nothing_expires_before_the_operator_has_set_the_lost_rates_again(site):
    cluster = await site.start("old", NOW_MS)
    await acts.send(cluster, clicks("old", 1000, LONG_AGO[0]))
    left = acts.snapshot(cluster)
    await acts.set_rates(cluster, 1)
    await acts.set_retention(cluster, 60 * DAY_MS)
    await acts.lose_disks(cluster, left=left)
    await asyncio.sleep(10)
    await acts.set_rates(cluster, 1)
    await acts.confirm(cluster)
    try:
        total = (await acts.invoice(cluster, LONG_AGO))["total"]
    except Expired as error:
        raise Broken(f"1,000 clicks can no longer be billed: {error}") from None
    require(total == "1000.00", f"1,000 clicks at 1.00 are billed at {total}")
