"""Refusals come late."""

import pytest

from tests.known_bugs.expecting import known_bug, require
from tests.known_bugs.floods import Flood, on_one_core, post_events

pytestmark = pytest.mark.alone


@known_bug("a third of a core can barely refuse so many", strict=False)
async def test_a_flood_is_refused_within_a_second(start_cluster):
    cluster = start_cluster()
    gateways, events = on_one_core(cluster), post_events(cluster, 100)
    with Flood([events], clients=8000, phases=[(10, 10_000)]).at(gateways):
        outcomes = await gateways.probe(events, 7)
    late = [each for each in outcomes if each.status in (0, 429) and each.seconds > 1.2]
    require(not late, f"{len(late)} of {len(outcomes)} requests got neither a 200 nor a timely 429: {late[:3]}")
