"""A replay changes no past sum or view that its order doesn't name, since that would move bills."""

import msgspec
import pytest
from msgspec.structs import replace

from kestrel.counting.epoch import Epoch, FineSum
from kestrel.counting.personal import is_personal
from kestrel.epochs.ordering import NewEpoch, activate, draft, rule_sets
from kestrel.epochs.orders import FIRST
from kestrel.epochs.undo import Beginnings
from kestrel.errors import Conflict, Invalid
from kestrel.serving.views import check_view
from kestrel.settings import Settings
from kestrel.timeline.timeline import Timeline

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
        ({"impression": FineSum("gross"), "click": FineSum("cost")}, {"geo": ("country",)}),
        ({"impression": FineSum("net"), "click": FineSum("cost")}, {"geo": ("city",)}),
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


def test_a_sum_keeps_its_six_places_until_an_order_names_it():
    orders = [FIRST]
    order(orders, {}, sums={"impression": "price"})
    orders[-1] = replace(orders[-1], epoch=replace(orders[-1].epoch, sums={"impression": "price"}))  # As 0.6.0 did.
    assert b'"sums":{"impression":"price"}' in msgspec.json.encode(orders[-1])
    order(orders, {2: MINUTE}, edit_sums={"click": "price"}, replay_from=FROM)
    assert orders[-1].epoch.sums == {"impression": "price", "click": FineSum("price")}
    order(orders, {}, edit_sums={"impression": "price"})
    assert orders[-1].epoch.sums == {"impression": FineSum("price"), "click": FineSum("price")}


def test_personal_fields_are_known_in_any_spelling():
    names = "ip IP \uff49\uff50 ip_address clientIP X-Forwarded-For remote_addr ipv6 device.ip userAgent User-Agent UA"
    more = "user USER user_id userIdHash uid device_id idfa email_sha256 ID event_id Time timestamp"
    more += " c-ip cs(User-Agent) end_user_ip publisher_user_id advertising_id session_id mac_address phone_number"
    assert [name for name in [*names.split(), *more.split(), " ip "] if not is_personal(name)] == []
    others = "zip vip country device user_type new_user ip_country ua_family creative_id client_id browser source"
    others += " app_id publisher_id advertiser_id cid session_type"
    assert [*filter(is_personal, others.split())] == []


def test_a_stored_view_by_a_personal_field_is_not_read():
    timeline = Timeline(Settings(), schedule=[(0, Epoch(2, views={"net": ("country", "IP")}))])
    with pytest.raises(Conflict, match="counts by IP"):
        check_view(timeline, "net", None, MINUTE, MINUTE + 1)
