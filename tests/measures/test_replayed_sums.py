"""What invoices and breakdowns say of sums that a replay has changed."""

import pytest

from kestrel.billing.late import blocks_all_of
from kestrel.counting.epoch import Epoch, Rules
from kestrel.timeline.absences import inside
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_time
from tests.dashboard.pages import HOUR, QUICK, events, minutes_ago, save, set_rates
from tests.known_bugs.clusters import order
from tests.measures import test_history
from tests.measures.test_history import START, Story

BY_SUM = {"impression": {"of_sum": "1"}}


def invoice(cluster, start, **more):
    period = {"from": format_time(start), "to": format_time(start + HOUR)}
    return cluster.post("/v1/invoices", {"advertiser": "a"} | period | more)


@pytest.mark.parametrize(("field", "causes"), [("paid", ["amendment", "epoch"]), ("floor", ["amendment"])])
def test_a_replay_beside_a_late_event_is_a_cause_if_it_sums_another_field(start_cluster, field, causes):
    cluster, start = start_cluster(*QUICK), minutes_ago(600)
    set_rates(cluster, "a", prices=BY_SUM)
    save(cluster, events(5, "a", time=start, floor=1, paid=50))
    order(cluster, sums={"impression": "floor"}, replay_from=start)
    assert invoice(cluster, start).status == 200
    save(cluster, events(1, "a", time=start, floor=1, paid=50))
    order(cluster, sums={"impression": field, "click": "paid"}, replay_from=start)
    assert invoice(cluster, start + HOUR).json()["adjustments"][0]["causes"] == causes


def check_asks_once(cluster, start, missing, causes, amount="0.00"):
    refusal = invoice(cluster, start + HOUR)
    assert (refusal.status, b"have no value: %d " % missing in refusal.body) == (409, True)
    issued = invoice(cluster, start + HOUR, accept_missing=True).json()
    assert [(each["amount"], each["causes"]) for each in issued["adjustments"]] == [(amount, causes)]
    assert cluster.post(f"/v1/invoices/{issued['id']}/verify").json()["ok"]
    assert cluster.cli("invoice", "evidence", issued["id"], "-o", str(cluster.dir / "records.csv")).returncode == 0
    assert invoice(cluster, start + 2 * HOUR).json()["adjustments"] == []


@pytest.mark.parametrize("late", [8, 10])
def test_late_events_without_a_value_do_not_pass_for_accepted_ones_that_were_blocked(start_cluster, late):
    cluster, start = start_cluster(*QUICK), minutes_ago(600)
    set_rates(cluster, "a", prices=BY_SUM)
    save(cluster, events(10, "a", time=start, publisher="bots"))
    order(cluster, sums={"impression": "price"}, replay_from=start)
    assert invoice(cluster, start, accept_missing=True).status == 200
    save(cluster, events(late, "a", time=start))
    order(cluster, add={"block_publishers": ["bots"]}, replay_from=start)
    check_asks_once(cluster, start, late, ["amendment", "epoch"])


def test_stricter_rules_that_change_no_count_keep_the_consent_and_other_rules_do_not(start_cluster):
    cluster, start = start_cluster(*QUICK), minutes_ago(600)
    set_rates(cluster, "a", prices=BY_SUM)
    save(cluster, events(4, "a", time=start, publisher="bots") + events(4, "a", time=start, publisher="news"))
    order(cluster, rules={"block_publishers": ["bots"]}, replay_from=start)
    assert invoice(cluster, start, accept_missing=True).status == 200
    order(cluster, add={"block_publishers": ["unseen"]}, replay_from=start)
    assert invoice(cluster, start + HOUR).json()["adjustments"] == []
    order(cluster, rules={"block_publishers": ["news"]}, replay_from=start)
    check_asks_once(cluster, start + HOUR, 4, ["epoch"])


def test_other_rules_ask_also_beside_a_new_price_for_another_type(start_cluster):
    cluster, start = start_cluster(*QUICK), minutes_ago(600)
    set_rates(cluster, "a", prices=BY_SUM, cpc="1")
    save(cluster, events(4, "a", time=start, publisher="bots") + events(4, "a", time=start, publisher="news"))
    save(cluster, events(1, "a", time=start, type="click"))
    order(cluster, rules={"block_publishers": ["bots"]}, replay_from=start)
    assert invoice(cluster, start, accept_missing=True).status == 200
    order(cluster, rules={"block_publishers": ["news"]}, replay_from=start)
    set_rates(cluster, "a", prices=BY_SUM, cpc="2", **{"from": format_time(start)})
    check_asks_once(cluster, start, 4, ["epoch", "rates"], "1.00")


@pytest.mark.parametrize("late", [False, True])
def test_a_price_that_moves_to_as_many_other_events_without_a_value_asks(start_cluster, late):
    cluster, start = start_cluster(*QUICK), minutes_ago(600)
    halves = [{"from": format_time(each)} for each in (start, start + HOUR // 2)]
    set_rates(cluster, "a", prices=BY_SUM, **halves[0])
    set_rates(cluster, "a", **halves[1])
    save(cluster, events(4, "a", time=start) + events(4, "a", time=start + HOUR // 2))
    assert invoice(cluster, start, accept_missing=True).status == 200
    set_rates(cluster, "a", **halves[0])
    set_rates(cluster, "a", prices=BY_SUM, **halves[1])
    if late:
        save(cluster, events(1, "a", time=start, type="click"))
    check_asks_once(cluster, start, 4, ["amendment"] * late + ["rates"])


def test_each_accepted_loss_asks_once(tmp_path, monkeypatch):
    story, lost = Story(tmp_path, 0, 10_000), []
    monkeypatch.setattr(test_history, "PRICES", [{"of_sum": "1"}])
    monkeypatch.setattr(Timeline, "incomplete_in", lambda _, *period: inside(lost, *period))
    story.set_rates(START)
    story.live(7)
    story.wait(10)
    story.settle()
    story.invoice()
    for new in [(START, START + 1)], [], [(START + 1, START + 2)], []:
        lost += new
        story.wait(1)
        story.settle()
        story.invoice()
        assert bool(story.invoices[-1]["adjustments"]) == bool(new)


@pytest.mark.parametrize(
    ("strict", "kind", "expected"),
    [
        (Rules(("a", "b"), max_clicks_per_user=2), "impression", True),
        (Rules(("a", "b"), max_clicks_per_user=2), "click", False),
        (Rules(("a",), max_clicks_per_user=1), "click", True),
        (Rules(("a",)), "click", False),
        (Rules(("b",)), "impression", False),
    ],
)
def test_which_rules_surely_admit_nothing_new(strict, kind, expected):
    assert blocks_all_of(Epoch(3, strict), Epoch(2, Rules(("a",), max_clicks_per_user=2)), kind) == expected


def test_a_first_sum_keeps_the_consent_and_another_field_does_not(start_cluster):
    cluster, start = start_cluster(*QUICK), minutes_ago(600)
    set_rates(cluster, "a", prices=BY_SUM)
    save(cluster, events(3, "a", time=start, floor=1) + events(5, "a", time=start, paid=2))
    assert invoice(cluster, start, accept_missing=True).status == 200
    order(cluster, sums={"impression": "floor"}, replay_from=start)
    assert invoice(cluster, start + HOUR).json()["total"] == "3.00"
    order(cluster, sums={"impression": "paid"}, replay_from=start)
    refusal = invoice(cluster, start + 2 * HOUR)
    assert (refusal.status, b"have no value: 3" in refusal.body) == (409, True)


@pytest.mark.parametrize("kind", ["impression", "click"])
def test_a_breakdown_calls_the_events_of_minutes_without_the_sum_missing(start_cluster, kind):
    cluster, start = start_cluster(*QUICK), minutes_ago(600)
    save(cluster, events(9, "a", "old", time=start) + events(1, "a", "new", type=kind, time=start + HOUR, price=2))
    order(cluster, sums={"impression": "price"}, replay_from=start + HOUR)
    span = f"advertiser=a&from={start}&to={start + 2 * HOUR}"
    (window,) = cluster.get(f"/v1/counts?step=total&{span}").json()["windows"]
    rows = cluster.get(f"/v1/breakdown?by=campaign&{span}").json()["rows"]
    assert {row.pop("campaign"): row for row in rows} == window["campaigns"]
    (total,) = cluster.get(f"/v1/breakdown?by=advertiser&{span}").json()["rows"]
    assert total["types"]["impression"]["missing"] == 9
