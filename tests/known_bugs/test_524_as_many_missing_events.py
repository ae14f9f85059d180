"""Events without a value pass unasked if exactly as many accepted ones have gone."""

from tests.dashboard.pages import HOUR, QUICK, events, minutes_ago, save, set_rates
from tests.known_bugs.clusters import order
from tests.known_bugs.expecting import known_bug, require
from tests.measures.test_replayed_sums import BY_SUM, invoice


@known_bug("nothing changes, so there is no adjustment that could ask")
def test_late_events_without_a_value_do_not_pass_for_as_many_that_were_blocked(start_cluster):
    cluster, start = start_cluster(*QUICK), minutes_ago(600)
    set_rates(cluster, "a", prices=BY_SUM)
    save(cluster, events(10, "a", time=start, publisher="bots"))
    order(cluster, sums={"impression": "price"}, replay_from=start)
    assert invoice(cluster, start, accept_missing=True).status == 200
    save(cluster, events(10, "a", time=start))
    order(cluster, add={"block_publishers": ["bots"]}, replay_from=start)
    require(invoice(cluster, start + HOUR).status == 409, "the invoice was issued")
