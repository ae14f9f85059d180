"""Refusals come late, and the history check passes a silent gateway."""

from checks.history import check_floods
from checks.history import record as records
from checks.history.findings import Findings
from tests.known_bugs.expecting import known_bug, require
from tests.known_bugs.floods import Flood, on_one_core, post_events


@known_bug("refusals wait behind the flood", strict=False)
async def test_a_flood_is_refused_within_a_second(start_cluster):
    cluster = start_cluster()
    gateways, events = on_one_core(cluster), post_events(cluster, 100)
    with Flood([events], clients=8000, phases=[(10, 10_000)]).at(gateways):
        outcomes = await gateways.probe(events, 7)
    late = [each for each in outcomes if each.status in (0, 429) and each.seconds > 1.2]
    require(not late, f"{len(late)} of {len(outcomes)} requests got neither a 200 nor a timely 429: {late[:3]}")


@known_bug("the check has no bound on requests without an answer")
def test_the_history_check_fails_a_gateway_that_answers_no_flood(record):
    shots = [records.Shot(number, 0, records.NO_ANSWER, in_doubt=8, waited_ms=30_000) for number in range(1000)]
    record.floods, findings = [records.Flood("flood", ["f"], 0, 30_000, shots, steady=True)], Findings()
    check_floods.check(record, findings)
    require(findings.violations, "1,000 requests went unanswered for 30 s each, and the check passed")
