"""Bug 2221: after `trust-disks`, nothing marks the minutes whose events were lost."""

import json

from kestrel.serving.counts import ReadCounts
from kestrel.serving.windows import Query
from tests.backup.model import acts
from tests.backup.model.acts import LONG_AGO, is_journal_current, with_history
from tests.backup.model.rig import simulated, until
from tests.known_bugs.expecting import known_bug, require


async def first_window(cluster):
    query = Query("acme", None, [LONG_AGO[0], LONG_AGO[0] + 1])
    return json.loads((await cluster.ask(ReadCounts(query, False, partition=0))).windows)


@known_bug("an accepted loss marks no minute as incomplete")
@simulated
async def test_a_window_that_has_lost_its_billed_events_says_so(site):
    cluster = await with_history(site, archive=True)
    await acts.invoice(cluster, LONG_AGO)
    before = await first_window(cluster)
    assert before["campaigns"]["c"]["clicks"] == 1000
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.confirm(cluster)
    after = await first_window(cluster)
    require(after.get("incomplete") or after["campaigns"] == before["campaigns"], f"1,000 clicks now read as {after}")
