"""A feed that changes a list every hour."""

import json
from functools import partial

import pyarrow as pa
import pytest

from kestrel.archive.lists import read_list, write_list
from kestrel.audit.comparison import Evidence, compare
from kestrel.counting import lists, reference
from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.versions import version_of
from kestrel.fastpath.state import State
from kestrel.settings import DAY_MINUTES, MINUTE_MS, Settings
from kestrel.slowpath import step
from kestrel.storage.store import FileStore
from kestrel.timeline.files import visible
from kestrel.timeline.lists import file_of
from kestrel.timeline.records import Expire, Lists
from tests.counting.test_as_logged import logged_addresses
from tests.slowpath.world import MIDNIGHT, World, event

HOURS = 72


def feed(world, values):
    for hour in range(HOURS):
        stored = write_list(
            world.store, "block_publishers", pa.array([f"p{hour % 2}", *map(str, range(hour, hour + values))])
        )
        world.publish(Lists((file_of(stored),)))
        world.enforce(Epoch(hour + 2, lists={"block_publishers": stored}))
        world.send(event(f"e{hour}", world.now_ms // MINUTE_MS, publisher="p0"))
        world.wait(60)
        world.settle()


@pytest.fixture
def fed(tmp_path, monkeypatch):
    def run(values):
        world = World(tmp_path / str(values), Settings(retention_ms=DAY_MINUTES * MINUTE_MS))
        monkeypatch.setattr(lists, "_readers", [partial(read_list, world.store)])
        feed(world, values)
        return world

    return run


def test_neither_the_checkpoint_nor_a_restart_depends_on_the_lists(fed, monkeypatch):
    short, long = fed(1), fed(5000)
    assert len(long.timeline.snapshot().state) < 1.05 * len(short.timeline.snapshot().state)
    monkeypatch.setattr(lists, "_readers", [])
    assert State(long.timeline.settings, long.timeline.snapshot()).able


@pytest.mark.parametrize("definition", reference.VERSIONS)
def test_a_few_events_are_judged_as_by_the_whole_list_from_a_small_part_of_it(tmp_path, monkeypatch, definition):
    store, read = FileStore(tmp_path), []
    monkeypatch.setattr(lists, "_readers", [lambda *which: read.append(got := read_list(store, *which)) or got])
    ips = [f"3.{n % 100}.{n // 100 * 7 % 256}.{n // 100}" for n in range(20_000)] + ["3.4.7.0/24"]
    ips += [f"2001:db9:{n % 5000:x}::{n:x}" for n in range(1, 20_000)] + ["2001:db7:0:1::/64", "2001:db6::/47"]
    ips += ["220.0.0.0/8", "::ffff:221.1.1.1", "2001:db8::/32", "203.0.113.9", "::1", "2001:0DB9::1/128"]
    agents = [f"Mozilla/5.0 Bot/{n}x" for n in range(20_000)] + ["É", "q", "Long" + "a" * 300 + "b"]
    given = {"block_ips": ips, "block_users": [f"u{n}" for n in range(20_000)], "block_user_agents": agents}
    judge = reference.VERSIONS[definition](Rules(**given))
    stored = {rule: write_list(store, rule, pa.array(values)) for rule, values in given.items()}
    assert {rule: read_list(store, each).to_pylist() for rule, each in stored.items()} == given
    texts = {
        "ip": [
            *("3.4.7.9", "3.4.8.9", "220.9.9.9", "221.1.1.1", "03.4.7.9", "3.4.7.9/32", "::ffff:304:709"),
            *("2001:db8::1", "1.1.1.1, 3.4.7.9:80", "[2001:DB9:7:0::7]:443", "2001:db9:7::8", "2001:db6:1::1"),
            *("2001:db7:0:1::1.2.3.4:80", *logged_addresses(definition, 60)),
        ],
        "user": ["u77", "U77", None],
        "user_agent": [
            *("a MOzILLA/5.0 bot/77X", "Bot/77x", "café", "CAFÉ", "Q", "firefox"),
            *("long" + "a" * 300 + "b!", "long" + "a" * 300 + "c"),
        ],
    }
    for one in (event("e", MIDNIGHT, **{field: text}) for field, some in texts.items() for text in some):
        read.clear()
        router = Router(1)
        router.add(json.dumps([one] * 300).encode(), array=True)
        rules = version_of(epoch := Epoch(2, definition=definition, lists=stored))(lists.rules_of(epoch))
        assert set(rules.blocked(Columns.from_rows(router.drain()[0].rows))) == {judge.blocked(one)}, one
        assert sum(map(len, read)) < 2000, one


def test_blocks_merge_across_epochs_and_lists_expire_with_their_minutes(fed):
    world, end = fed(1), MIDNIGHT + HOURS * 60
    world.compact()
    assert len(visible(world.files("block"), world.timeline.schedule, MIDNIGHT, end)) < HOURS // 8
    assert world.read("a", [MIDNIGHT, end])[0].campaigns == {"c": (HOURS // 2, 0, HOURS // 2, 0)}

    world.publish(Expire(world.timeline.expirable()))
    named = set().union(*(epoch.list_files() for _, epoch in world.timeline.schedule))
    assert named <= {file.name for file in world.files("list")} and len(world.files("list")) <= 27
    world.wait(3 * DAY_MINUTES)
    world.send(event("last", world.now_ms // MINUTE_MS))
    world.settle()
    world.publish(Expire(world.timeline.expirable()))
    assert {file.name for file in world.files("list")} == world.timeline.in_force.list_files()


def test_a_minute_that_steps_began_only_under_the_new_rules_is_not_counted_again(tmp_path, monkeypatch):
    world, again, count_archive = World(tmp_path), [], step.count_archive
    monkeypatch.setattr(step, "count_archive", lambda *job: again.append(job[-1][:2]) or count_archive(*job))
    world.send(event("before", MIDNIGHT, publisher="p"))
    world.settle()
    world.enforce(Epoch(2, Rules(("p",))))
    world.send(event("after", MIDNIGHT), event("next", MIDNIGHT + 1, publisher="p"))
    for _ in range(5):
        world.wait(1)
        world.settle()
    assert max(again) == (MIDNIGHT, MIDNIGHT + 1)
    findings = compare(world.store, Evidence.of(world.timeline, None, MIDNIGHT, MIDNIGHT + 2))
    assert (findings.events, findings.different) == (3, 0)
