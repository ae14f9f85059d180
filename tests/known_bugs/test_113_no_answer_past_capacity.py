"""Past its capacity, a cluster falls behind instead of refusing."""

import pytest

from tests.known_bugs.expecting import known_bug, require
from tests.known_bugs.floods import Flood, on_one_core, post_events

pytestmark = pytest.mark.alone


@known_bug("excess events wait instead of being refused", strict=False)
async def test_past_capacity_events_are_saved_or_refused_within_three_seconds(start_cluster):
    cluster = start_cluster()
    gateways, events = on_one_core(cluster), post_events(cluster, 200)
    with Flood([events], clients=6000, phases=[(10, 6000)], timeout=10, retry_after=1).at(gateways):
        outcomes = await gateways.probe(events, 7)
    late = [each for each in outcomes if each.status not in (200, 429)]
    require(not late, f"{len(late)} of {len(outcomes)} requests were neither saved nor refused: {late[:3]}")
