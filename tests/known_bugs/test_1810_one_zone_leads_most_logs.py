"""Placement evens out load, of which following is a part. The simulated fleet's check counts only leaders."""

from kestrel.log.route import Plan
from tests.control.test_placement import carried_out, cluster, ranks, settle
from tests.known_bugs.expecting import known_bug, require


@known_bug("a machine that is alone in its zone follows every log, which leaves it no room to lead")
def test_no_node_leads_far_more_than_its_share_if_zones_differ_in_size():
    hosts, nodes = cluster(4, zones=3), [("m0-0", "m1-0", "m2-0"), ("m3-0", "m2-0", "m1-0")]
    standings, _ = settle(hosts, [carried_out(Plan(number, nodes[number % 2])) for number in range(12)])
    led = ranks(standings, 0)
    require(max(led.values()) < len(standings) / len(hosts) + 2, f"the nodes lead {dict(led)}")
