"""Changes that leave a campaign's totals as they were, and the causes that an invoice gives for overdelivery."""

from pathlib import Path

import pytest

from kestrel.billing.estimates import Change
from kestrel.billing.money import Budgets, Rates
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.fold import Fold
from kestrel.epochs.previews import MOST_AFFECTED, _describe_changes
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.timeline import records
from tests.billing.test_budget_histories import configure, replay
from tests.billing.test_budget_model import Client, Pacer, clicks, whole_updates  # noqa: F401
from tests.billing.test_budget_promises import DAY, PREPAID
from tests.billing.test_budgets import Budgeted
from tests.billing.test_dated_rates import FIRST
from tests.serving.world import START, World


def block_in_open_windows(world: World, publisher: str) -> None:
    epoch = Epoch(world.timeline.last_epoch + 1, Rules(block_publishers=(publisher,)))
    assert world.propose(records.Prepare(epoch)) and world.propose(records.Enforce(epoch.number))
    world.fold = world.state.fold = Fold(world.settings)
    world.state._outdated_from = None
    world.state.count(world.fold, *(entry for entry in world._entries if entry.events))


def test_the_stream_sees_dear_clicks_take_the_place_of_cheap_ones(tmp_path: Path) -> None:
    """Bug 2056."""
    world = World(tmp_path, 0)
    client, pacer, now = Client(world, "a1", "UTC", cpc="0.01"), Pacer(world), world.now // MINUTE_MS
    client.budget("", "total", "50", FIRST)
    client.edit({"from": now * MINUTE_MS, "cpc": "1"})
    clicks(world, "c1", now - 1, 100, publisher="farm")
    clicks(world, "c1", now, 100, publisher="accused")
    for publisher, closed in ("accused", {}), ("farm", {("a1", ""): "spent"}), ("accused", {}):
        block_in_open_windows(world, publisher)
        pacer.look()
        assert pacer.closed == closed


def test_windows_that_stay_open_for_days_use_a_total_budget(tmp_path: Path) -> None:
    """Bug 2055."""
    world = World(tmp_path, 0)
    client, pacer = Client(world, "a1", "UTC", cpc="1"), Pacer(world)
    client.budget("", "total", "100", FIRST)
    configure(world, lateness=5 * DAY_MINUTES)
    world.now += 4 * DAY_MINUTES * MINUTE_MS
    clicks(world, "c1", START + 10, 150)
    for _ in "open", "exact":
        pacer.look()
        assert pacer.closed == {("a1", ""): "spent"}
        assert pacer.spend()["a1", ""]["budgets"]["total"]["left"] == "0.00"
        configure(world, lateness=2)
        world.settle()


def test_a_preview_and_the_notes_see_clicks_that_only_change_their_price(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, Rates("USD", cpc="0.10"))
    shop.edit({"from": (FIRST + 1) * MINUTE_MS, "cpc": "2"})
    shop.send(100, FIRST, publisher="innocent")
    shop.send(100, FIRST + 1, publisher="farm")
    replay(shop.world, FIRST, "innocent")
    (change,) = replay(shop.world, FIRST, "farm")
    assert (change.clicks, change.amount) == (0, "-190.00")
    assert shop.world.timeline.restated[3].minutes == {"a1": {"c1": ((FIRST, FIRST + 2),)}}


def test_overdelivery_that_only_a_replay_has_moved_says_so(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, Rates("USD", cpc="1", budgets=Budgets(day="50")))
    first = DAY - 3 * DAY_MINUTES
    shop.send(100, first, publisher="innocent")
    for day in 1, 2:
        shop.send(50, first + day * DAY_MINUTES, publisher="farm")
    replay(shop.world, first, "innocent")
    assert shop.bill(first, DAY)[0] == "100.00"
    replay(shop.world, first, "farm")
    assert shop.bill(DAY, DAY + 1) == ("-50.00", [("-50.00", "epoch")])


@pytest.mark.parametrize(
    ("publisher", "causes"), [("another's", ("amendment",)), ("old", ("amendment",)), ("own", ("amendment", "epoch"))]
)
def test_only_a_replay_of_its_own_counts_is_a_cause(tmp_path: Path, publisher: str, causes: tuple) -> None:
    """Bug 2057. The late clicks fall into minutes without an invoice."""
    shop = Budgeted(tmp_path, PREPAID)
    clicks(shop.world, "c1", FIRST, advertiser="a2", publisher="another's")
    shop.send(1, FIRST + 1, publisher="own")
    shop.send(1, FIRST + 1, publisher="old")
    shop.send(90, FIRST + 5)
    replay(shop.world, FIRST, "old")
    shop.bill(FIRST + 5, FIRST + 6)
    shop.send(30, FIRST)
    replay(shop.world, FIRST, "old", publisher)
    assert [each[1:] for each in shop.bill(FIRST + 6, FIRST + 7)[1]] == [causes]


def test_currencies_take_turns_among_the_most_affected() -> None:
    """Bug 2058."""
    small = [Change(f"shop{number}", 0, -1, "IDR", f"-{6500 + number}") for number in range(MOST_AFFECTED)]
    large = [Change("capped", 0, -20_000, "USD", "-8000.00", billed="0"), Change("acme", 0, -10_000, "USD", "-4000.00")]
    listed = _describe_changes([Change("unpriced", 0, -5, None, None), *small, *large])["advertisers"]
    assert [each.advertiser for each in listed[:5]] == ["acme", "shop19", "capped", "shop18", "shop17"]
