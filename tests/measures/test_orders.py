"""A replay changes no past sum or view that its order doesn't name, since that would move bills."""

import msgspec
import pytest

from kestrel.epochs.ordering import NewEpoch, activate, draft, rule_sets
from kestrel.epochs.orders import FIRST
from kestrel.epochs.undo import Beginnings
from kestrel.errors import Conflict, Invalid

MINUTE = 30_000_000
FROM = MINUTE * 60_000


def order(orders, began, **body):
    new = msgspec.convert(body, NewEpoch)
    orders.append(draft(new, orders, [Beginnings(0, began)], None, new.measures if new.edits else None))


def test_editing_one_sum_in_history_keeps_each_minutes_others():
    orders = [FIRST]
    order(orders, {}, sums={"impression": "gross"}, views={"geo": ["country"], "old": ["device"]})
    order(orders, {}, edit_sums={"impression": "net"}, edit_views={"geo": ["city"]})
    order(orders, {2: MINUTE, 3: MINUTE + 9}, edit_sums={"click": "cost"}, edit_views={"old": None}, replay_from=FROM)
    assert [(each.sums, each.views) for each in rule_sets(orders[-1], orders[:-1]).values()] == [
        ({"impression": "gross", "click": "cost"}, {"geo": ("country",)}),
        ({"impression": "net", "click": "cost"}, {"geo": ("city",)}),
    ]


def test_an_edit_is_refused_if_it_ends_nothing_or_leaves_a_past_minute_too_many_views():
    orders = [FIRST]
    order(orders, {}, views={f"v{n}": ["country"] for n in range(8)})
    order(orders, {}, views={})
    with pytest.raises(Invalid, match="would have 9"):
        order(orders, {2: MINUTE, 3: MINUTE + 9}, edit_views={"geo": ["city"]}, replay_from=FROM)
    with pytest.raises(Invalid, match="no view 'v0' to end"):
        order(orders, {}, edit_views={"v0": None})
    order(orders, {2: MINUTE, 3: MINUTE + 9}, edit_views={"v0": None}, replay_from=FROM)


def test_an_overtaken_replay_of_rules_does_not_bring_back_a_sum_that_was_corrected_meanwhile():
    orders = [FIRST]
    order(orders, {}, sums={"impression": "bid"})
    order(orders, {2: MINUTE}, sums={"impression": "price"}, replay_from=FROM, activate=False)
    order(orders, {2: MINUTE}, rules={"block_publishers": ["p"]}, replay_from=FROM, activate=False)
    orders[2] = activate(orders[2], orders, history_only=False)
    order(orders, {}, rules={"block_publishers": ["q"]})
    with pytest.raises(Conflict, match="epoch 3 was activated since"):
        activate(orders[3], orders, history_only=True)
