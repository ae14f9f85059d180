"""Bug 2230: block lists stay for ever in the journal of the cluster that was restored from."""

import asyncio

from kestrel.cluster.journal_lag import AskJournalLag
from kestrel.epochs import orders
from kestrel.settings import MINUTE_MS
from tests.backup.model import acts
from tests.backup.model.rig import DAY_MS, simulated, until
from tests.known_bugs.expecting import known_bug, require


@known_bug("that journal is never tidied, since its cluster may still run")
@simulated
async def test_an_expired_order_leaves_the_bucket_after_a_week(site):
    backup = await acts.back_up(old := await acts.with_history(site, archive=True))
    for publisher in "private", "other", "another":
        await acts.block(old, [publisher])
    assert await old.ask(AskJournalLag(0, 0.0)) == []
    await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    await acts.confirm(new)
    await acts.stand_still(new, DAY_MS)
    await acts.set_retention(new, 2 * MINUTE_MS)
    await until(lambda: orders.known(new.node.view, 2).expired)
    await asyncio.sleep(1)
    await acts.stand_still(new, 8 * DAY_MS)
    assert await new.ask(AskJournalLag(0, 0.0)) == []
    await asyncio.sleep(1)
    kept = [key for key, content in site.objects.contents.items() if b"private" in content]
    assert not any(new.id in key for key in kept)
    require(not kept, f"the expired list is still in {kept}")
