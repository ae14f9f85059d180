"""In a flood of long reads, each gets an answer or a 429."""

import asyncio
from collections import Counter

import pytest

from tests.backup.story import DAY
from tests.cluster import event, wait_until
from tests.gateway.harness import request
from tests.known_bugs.expecting import known_bug, require
from tests.known_bugs.floods import on_one_core
from tests.serving.reading import MINUTE, save, this_minute

pytestmark = pytest.mark.alone


@known_bug("on a slow core, the reads that are let in take too long", strict=False)
@pytest.mark.parametrize("differ", [False, True])
async def test_each_long_read_gets_an_answer_or_a_refusal_within_ten_seconds(start_cluster, differ):
    cluster, end = start_cluster("--partitions", "1"), this_minute()
    names = [f"a{n}" for n in range(15)]
    for name in names:
        events = [event(f"{m}-{n}", name, f"c{n}", time=end - m * MINUTE) for m in range(1440) for n in range(10)]
        wait_until(lambda events=events: cluster.send(events).status == 202)
    save(cluster, [event("last", time=end - DAY)])
    starts = [end - DAY - differ * number * MINUTE for number in range(60)]
    paths = [f"/v1/counts?advertiser={name}&from={start}&to={end}" for name in names for start in starts]
    gateways, reads = on_one_core(cluster), [request("GET", path, token=cluster.admin_token) for path in paths]
    outcomes = await asyncio.gather(*(gateways.ask(read, 10) for read in reads))
    statuses = Counter(each.status for each in outcomes)
    require(statuses.keys() <= {200, 429}, f"statuses after 10 s, where 0 is no answer: {statuses}")
