"""What an order means, and which orders are refused."""

import json
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from kestrel.archive.lists import read_list
from kestrel.cli.rulesfile import read_rules
from kestrel.counting.epoch import NEWEST, Epoch, Rules, StoredList
from kestrel.epochs import editing, orders
from kestrel.epochs.editing import Edited, edit
from kestrel.epochs.ordering import activate, draft, rules_since
from kestrel.epochs.orders import Order
from kestrel.epochs.undo import Beginnings
from kestrel.errors import Conflict, Invalid
from kestrel.storage.store import FileStore
from kestrel.timeline.records import BeginEpoch, readable

HUGE = 18446744073709551621
BLOCK = Rules(("p7",))
TWO = [orders.FIRST, Order(Epoch(2, BLOCK), None, activated=True)]


@pytest.fixture
def store(tmp_path):
    return FileStore(tmp_path)


def order(body, earlier=TWO, *began, store=None):
    """As the endpoint does. `began` has an item for each partition."""
    text = (body if isinstance(body, str) else json.dumps(body)).encode()
    history = [Beginnings(0, each) for each in began or [{2: 100}]]
    in_force = [each for each in earlier if each.activated][-1].epoch
    if not isinstance(edited := edit(store, text, in_force, None), Edited):
        edited = edit(store, text, in_force, [*rules_since(edited.start, earlier, history).values()])
    return draft(edited.new, earlier, history, edited.epoch, edited.edit)


def view_of(*stored, definition=7):
    documents = {orders.key_of(each.epoch.number): msgspec.json.encode(each) for each in stored}
    return SimpleNamespace(documents=documents, cluster=SimpleNamespace(definition=definition))


@pytest.mark.parametrize("body", [{"definition": 1}, {"rules": None, "note": "x"}, {"replay_from": 100 * 60_000}])
def test_an_order_without_rules_keeps_those_in_force(body):
    staged = Order(Epoch(3, Rules(("p8",))), cancelled=True)
    assert order(body, [*TWO, staged]).epoch.rules == BLOCK


def test_only_an_empty_object_lifts_the_rules():
    assert order({"rules": {}, "based_on": 2}).epoch.rules == Rules()


@pytest.mark.parametrize(
    ("body", "error", "cause"),
    [
        ({"replay_from": 99 * 60_000}, Invalid, "had those of epoch 1"),
        ({"rules": {}, "based_on": 1}, Conflict, "those of epoch 2"),
        ('{"rules": {"block_ips": ["1.2.3.4"], "block_ips": []}}', Invalid, "'block_ips' is given twice"),
        ('{"rules": {"block_ips": ["1.2.3.4"]}, "rules": {}}', Invalid, "'rules' is given twice"),
        ({"rules": {"custom": {"r": {"a": [HUGE]}}}}, Invalid, r"custom\.r\.a\.0 is an integer of more than 64 bits"),
        ({"rules": {"custom": {"r": -(2**63) - 1}}}, Invalid, "64 bits"),
        ('{"rules": {"custom": {"r": ' + "[" * 200 + "]" * 200 + "}}}", Invalid, "nested"),
        ({"add": {"block_ips": ["::1"]}, "remove": {"block_ips": ["::1/128"]}}, Invalid, "both added"),
        ({"undo": 1}, Invalid, "activated epoch"),
        ({"undo": 3}, Invalid, "activated epoch"),
        ({"undo": 2, "rules": {}}, Invalid, "does not go with"),
    ],
)
def test_an_order_that_could_do_harm_is_refused(body, error, cause):
    with pytest.raises(error, match=cause):
        order(body)


@pytest.mark.parametrize("seed", range(60))
def test_undo_gives_each_minute_the_rules_that_it_had(seed):
    random, earlier, began = Random(seed), [orders.FIRST], {}
    after = {1: [Rules()] * 120}
    for number in range(2, 10):
        if number > 2 and random.random() < 0.4:
            undone = random.randrange(2, number)
            new = order({"undo": undone}, earlier, began)
        else:
            start = random.choice([None, random.randrange(1, 10 * number)])
            undone, new = None, Order(Epoch(number, Rules((f"p{number}",))), start, activated=True)
        earlier.append(new)
        record = orders.opening(view_of(*earlier[1:]), new, 0)
        first = began[number] = 10 * number if record.replay_from is None else record.replay_from
        after[number] = after[number - 1][:first] + [record.epoch.at(minute).rules for minute in range(first, 120)]
        assert undone is None or after[number] == after[undone - 1]


@pytest.mark.parametrize("seed", range(40))
def test_edits_and_undos_give_each_minute_what_a_plain_model_does(seed, store, monkeypatch):
    """Two partitions, whose epochs begin at different minutes. Lists of over three values are files."""
    monkeypatch.setattr(editing, "INLINE_BYTES", 20)
    random, earlier, began = Random(seed), [orders.FIRST], [{}, {}]
    after = {1: [[(frozenset(), frozenset(), 1)] * 140] * 2}

    def has(epoch):
        stored = {rule: read_list(store, each.in_partition(0)).to_pylist() for rule, each in epoch.lists.items()}
        lists = (frozenset(stored.get(rule, getattr(epoch.rules, rule))) for rule in ("block_users", "block_servers"))
        return *lists, epoch.definition

    for number in range(2, 12):
        one, two = (frozenset(random.sample(some, 3)) for some in (["u1", "u2", "u3", "u4"], ["u5", "u6", "u7", "u8"]))
        one, two = random.sample([one, two], 2)
        version, start = random.choice([1, NEWEST]), random.choice([None, *random.sample(range(10 * number), 3)])
        body, change = random.choice(
            [
                ({"add": {"block_users": [*one]}, "remove": {"block_users": [*two]}}, (one, two, None, None)),
                ({"add": {"block_users": [*one]}, "definition": version}, (one, set(), None, version)),
                ({"replace": {"block_servers": [*one, *two]}}, (set(), set(), one | two, None)),
                ({"definition": version}, (set(), set(), None, version)),
                ({"undo": random.randrange(2, max(3, number))} if number > 2 else {"definition": 1}, None),
            ]
        )
        if change and start is not None:
            body["replay_from"] = start * 60_000
        earlier.append(new := order(body, earlier, *began, store=store))
        after[number] = []
        for partition, known in enumerate(began):
            record = orders.opening(view_of(*earlier[1:], definition=1), new, partition)
            first = known[number] = 10 * number + partition if record.replay_from is None else record.replay_from
            old = after[number - 1][partition]
            after[number].append(old[:first] + [has(record.epoch.at(minute)) for minute in range(first, 140)])
            if change:
                add, remove, servers, definition = change
                edited = [((u | add) - remove, servers or s, definition or d) for u, s, d in old[first:]]
                assert after[number][partition][first:] == edited
        assert "undo" not in body or after[number] == after[body["undo"] - 1]


def test_an_edit_of_too_many_versions_of_a_list_is_refused_before_any_is_read():
    versions = [StoredList(f"0/{n}", 1, b"", 1_000_000, bytes([n])) for n in range(51)]
    earlier = [orders.FIRST]
    earlier += [Order(Epoch(n, lists={"block_ips": each}), activated=True) for n, each in enumerate(versions, 2)]
    with pytest.raises(Invalid, match="51,000,000 values in all their versions"):
        order({"add": {"block_ips": ["1.2.3.4"]}, "replay_from": 0}, earlier, {n: n for n in range(2, 53)})


def test_the_second_of_two_staged_epochs_does_not_lift_the_first():
    first = order({"add": {"block_users": ["u1"]}, "activate": False})
    for body in {"add": {"block_users": ["u2"]}}, {"rules": {}, "replay_from": 0}:
        second = order(body | {"activate": False}, [*TWO, first])
        assert activate(second, [*TWO, first, second], False).activated
        everything = [*TWO, activate(first, [*TWO, first, second], False), second]
        for history_only in False, True:
            with pytest.raises(Conflict, match="made from the rules of epoch 2, and epoch 3 is in force now"):
                activate(second, everything, history_only)
    assert activate(second, [*everything, Order(Epoch(5), activated=True)], True).history_only
    assert activate(replace(second, based_on=None), everything, False).activated, "an order of an earlier release"


@pytest.mark.parametrize(
    ("rule", "listed", "removed", "left", "warned"),
    [
        ("block_ips", ["198.51.100.7/32", "2001:db8::7"], ["198.51.100.7", "2001:DB8:0::7/128"], [], {}),
        ("block_ips", ["10.0.0.9/24", "::ffff:10.1.0.1"], ["10.0.0.0/24", "10.1.0.1"], [], {}),
        ("block_ips", ["10.0.0.0/24", "10.0.0.9"], ["10.0.0.9"], ["10.0.0.0/24"], {"10.0.0.9": "covered"}),
        (
            "block_ips",
            ["10.0.0.0/24"],
            ["10.0.0.9", "x/y"],
            ["10.0.0.0/24"],
            {"10.0.0.9": "covered", "x/y": "unlisted"},
        ),
        ("block_ips", ["10.0.0.0"], ["10.0.0.0/24"], ["10.0.0.0"], {"10.0.0.0/24": "unlisted"}),
        ("block_ips", ["10.0.0.0", "10.0.0.0/24"], ["10.0.0.0/24"], ["10.0.0.0"], {}),
        ("block_user_agents", ["FarmBot", "x"], ["farmbot"], ["x"], {}),
        ("block_user_agents", ["FarmBot", "bot"], ["FarmBot"], ["bot"], {"FarmBot": "covered"}),
        ("block_publishers", ["P7", "p8"], ["p7", "p8"], ["P7"], {"p7": "unlisted"}),
        ("block_user_agents", [], ["x"], [], {"x": "unlisted"}),
    ],
)
def test_remove_takes_any_spelling_and_reports_what_it_does_not_unblock(rule, listed, removed, left, warned):
    body = json.dumps({"remove": {rule: removed}}).encode()
    edited = edit(None, body, Epoch(2, Rules(**{rule: tuple(listed)}), NEWEST), None)
    assert list(getattr(edited.epoch.rules, rule)) == left
    assert {each.value: each.reason for each in edited.not_removed.values} == warned
    assert edited.not_removed.total == len(warned)


def test_undo_brings_back_the_definition_that_the_cluster_started_with():
    earlier = [*TWO, Order(Epoch(3), 50, activated=True)]
    epoch = orders.opening(view_of(*earlier[1:]), order({"undo": 3}, earlier, {2: 100, 3: 50}), 0).epoch
    assert (epoch.at(99).definition, epoch.at(100).definition) == (7, 1)


def test_undo_does_not_guess_where_an_unrecorded_epoch_began():
    earlier = [*TWO, Order(Epoch(3), 50, activated=True)]
    with pytest.raises(Conflict, match="where epoch 2 began"):
        order({"undo": 3}, earlier, {3: 50})


def test_a_stored_order_that_no_log_can_hold_is_passed_over():
    bad = Order(Epoch(2, Rules(custom={"r": HUGE})), activated=True)
    view = view_of(bad, Order(Epoch(3)))
    assert next(orders.after(view, 1)).epoch.number == 3
    assert "64 bits" in orders.known(view, 2).problem and not orders.known(view, 2).activated
    with pytest.raises(Invalid, match="can't hold this BeginEpoch"):
        readable(BeginEpoch(bad.epoch, None), 7)
    with pytest.raises(Invalid, match="can't hold this BeginEpoch"):
        readable(BeginEpoch(Epoch(2), "not a minute"), 7)


def test_a_cancelled_order_keeps_only_short_rules():
    long = Order(Epoch(2, Rules(tuple(map(str, range(50_000))))))
    assert len(msgspec.json.encode(orders.cancelled(long))) < 500
    assert orders.cancelled(Order(Epoch(2, BLOCK))).epoch.rules == BLOCK


@pytest.mark.parametrize(
    ("name", "text"),
    [
        *(("r.toml", text) for text in ("", "\ufeff\r\n", '# block_ips = ["1.2.3.4"]\n', "[rules]\n", "[custom]\n")),
        *(("r.json", text) for text in ("", "null", '{"rules": null}', '{"max_clicks_per_user": null}', "[]")),
        ("r.toml", "based_on = 2\n"),
        ("r.json", '{"based_on": 2}'),
        ("r.json", '{"block_ips": ["1.2.3.4"], "block_ips": []}'),
        ("r.toml", 'block_ips = ["1.2.3.4"]\nblock_ips = []'),
    ],
)
def test_a_rules_file_that_says_nothing_or_one_thing_twice_is_refused(tmp_path, name, text):
    (tmp_path / name).write_text(text)
    with pytest.raises(Invalid, match=name):
        read_rules(str(tmp_path / name))


@pytest.mark.parametrize(
    ("text", "read"),
    [
        ("{}", {"rules": {}}),
        ('{"based_on": 2, "rules": {}}', {"based_on": 2, "rules": {}}),
        ('{"custom": {"r": null}}', {"rules": {"custom": {"r": None}}}),
        (f'{{"block_publishers": [1042, {HUGE}]}}', {"rules": {"block_publishers": ["1042", str(HUGE)]}}),
        ('{"block_servers": ["s1\\u00a0"]}', {"rules": {"block_servers": ["s1\xa0", "s1"]}}),
        ('{"block_ips": [" 1.2.3.4"]}', {"rules": {"block_ips": ["1.2.3.4"]}}),
    ],
)
def test_a_rules_file_is_read_as_it_was_meant(tmp_path, text, read):
    (tmp_path / "r.json").write_text(text)
    assert read_rules(str(tmp_path / "r.json")) == read


def test_an_overtaken_edit_lifts_no_older_block_that_was_activated_since():
    staged = Order(Epoch(3), replay_from=100, based_on=1, keeps_rules=True)
    first, newer = Order(Epoch(1), activated=True), Order(Epoch(4), activated=True)
    assert activate(staged, [first, Order(Epoch(2)), staged, newer], True).history_only
    with pytest.raises(Conflict, match="whose changes it would lift"):
        activate(staged, [first, Order(Epoch(2), activated=True), staged, newer], True)


def test_an_order_of_0_3_is_taken_for_an_edit_unless_it_is_an_undo():
    stored = {"epoch": {"number": 3}, "replay_from": 100, "based_on": 1, "format": 3}
    staged, undoing = (orders.decode(json.dumps(stored | more).encode()) for more in ({}, {"undo": 2}))
    first, since, newer = (Order(Epoch(number), activated=True) for number in (1, 2, 4))
    assert activate(staged, [first, Order(Epoch(2)), staged, newer], True).history_only
    assert activate(undoing, [first, since, undoing, newer], True).history_only
    with pytest.raises(Conflict, match="whose changes it would lift"):
        activate(staged, [first, since, staged, newer], True)
