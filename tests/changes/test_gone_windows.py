"""A follower hears of changes that expired before it came, and of windows whose only block was given up."""

import json
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from kestrel.changes import lines
from kestrel.counting.epoch import Rules
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.slowpath.lost_files import Backfiller
from kestrel.storage.store import Unfetchable
from kestrel.timeline import revisions
from kestrel.timeline.records import AcceptLoss, Backfill, Book, Expire, Missing, Named, encode_record
from kestrel.times import format_minute
from tests.backup import story
from tests.changes.test_against_counts import Follower, replay
from tests.changes.test_on_a_cluster import Warehouse
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, clicks, give_up_all_files, polls
from tests.serving.reading import ok, save
from tests.slowpath.world import MIDNIGHT, SETTINGS, World, event

OLD = MIDNIGHT - 290


def follow(cluster, state):
    result = cluster.cli("export", "--changes", "--state", state, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout), result.stderr


@pytest.fixture
def followed(start_cluster, tmp_path):
    """A cluster, an old minute with ten clicks, and the state of a follower that has them."""
    cluster, minute, state = start_cluster(*QUICK), story.days_ago(5), tmp_path / "state"
    save(cluster, clicks(10, minute))
    assert [row["clicks"] for row in follow(cluster, state)[0]] == [10]
    return cluster, minute, state


def test_a_change_that_expired_unsent_is_named_once(followed):
    cluster, minute, state = followed
    save(cluster, clicks(50, minute))
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: polls(cluster, minute).status == 410, "the window to expire")
    assert f"Changes from {format_minute(minute // MINUTE_MS)} to " in follow(cluster, state)[1]
    assert follow(cluster, state) == ([], "")


def test_a_window_that_an_accepted_loss_emptied_is_sent(followed):
    cluster, minute, state = followed
    give_up_all_files(cluster, minute)
    (window,) = ok(polls(cluster, minute))["windows"]
    rows = [(row["start"], row["campaign"], row["version"], row["incomplete"]) for row in follow(cluster, state)[0]]
    assert rows == [(window["start"], None, window["version"], True)]


@pytest.fixture
def world(tmp_path):
    world = World(tmp_path, replace(SETTINGS, retention_ms=300 * MINUTE_MS))
    world.send(event("a", OLD), event("b", OLD + 4), event("c", OLD + 4, advertiser="b"), event("d", MIDNIGHT - 50))
    world.settle()
    return world


def give_up_blocks(world):
    timeline = world.timeline
    for block in world.files("block"):
        world.publish(Missing((block.name,)))
        world.publish(AcceptLoss((block.name,), ()))
        minutes = ((block.start, block.end),)
        world.publish(Backfill((), (), (block.name,), minutes, timeline.archived, timeline.switched))


async def test_a_block_that_is_given_up_while_another_is_looked_for_gets_a_new_version(tmp_path):
    world = World(tmp_path, SETTINGS)
    for name, minute in ("a", OLD), ("b", MIDNIGHT - 50):
        world.send(event(name, minute))
        world.settle()
    first, second = sorted(world.files("block"), key=lambda block: block.start)
    world.publish(Missing((first.name, second.name)))
    for archive in world.files("archive"):
        world.publish(Missing((archive.name,)))
        world.publish(AcceptLoss((archive.name,), ()))
    before = world.timeline.position

    async def fetch(files):
        if (names := [file.name for file in files]) == [first.name] and second.name in world.timeline.files:
            world.publish(AcceptLoss((second.name,), ()))
        if names:
            raise Unfetchable("no copy", names)

    async def propose(record):
        return world.append(1, False, encode_record(record))

    async def run(job, *arguments):
        return job(world.store, *arguments)

    async def spread(files):
        return tuple(files)

    backfiller = Backfiller(SimpleNamespace(number=0, timeline=world.timeline, propose=propose), fetch, run, spread)
    for _ in range(2):
        await backfiller.work(())
    assert second.name not in world.timeline.absent
    assert [(each.start, each.end) for each in world.timeline.spans if each.version > before] == [
        (second.start, second.end)
    ]


def expire(world):
    world.wait(30)
    world.settle()
    world.publish(Expire(world.timeline.expirable()))


@pytest.mark.parametrize("change", ["amendment", "replay"])
def test_only_a_follower_that_lacks_an_expired_change_is_told(world, change):
    asleep, awake, later = Follower(world), Follower(world), Follower(world, start=MIDNIGHT - 100)
    for follower in asleep, awake, later:
        follower.catch_up()
    if change == "replay":
        replay(world, Rules(max_clicks_per_user=1), 0)
    else:
        world.send(event("late", OLD))
        world.settle()
    awake.catch_up()
    world.compact()
    expire(world)
    for follower in asleep, awake, later, (newcomer := Follower(world)):
        follower.catch_up()
    assert asleep.place.expired == ((OLD, world.timeline.floor),)
    assert awake.place.expired == later.place.expired == newcomer.place.expired == ()


def test_what_expires_in_the_middle_of_a_pass_is_named(world, monkeypatch):
    (follower := Follower(world)).catch_up()
    world.send(event("x", OLD), event("y", OLD, advertiser="b"))
    world.settle()
    monkeypatch.setattr(lines, "PAGE_ROWS", 1)
    assert [window["advertiser"] for window in follower.page()] == ["a"]
    expire(world)
    follower.catch_up()
    assert follower.place.expired == ((OLD, world.timeline.floor),)


@pytest.mark.parametrize("step", [1, 60])
def test_erased_windows_come_in_pages_and_only_to_those_who_may_have_them(world, monkeypatch, step):
    monkeypatch.setattr(lines, "PAGE_ROWS", 8)
    (follower := Follower(world, step=step)).check()
    give_up_blocks(world)
    follower.check()
    assert not any(window["campaigns"] for window in follower.table.values())
    assert not follower.catch_up() and not Follower(world, step=step).catch_up()


def test_bounded_revisions_never_hide_a_change():
    draw, kept, all_ = random.Random(61), [], []
    for position in range(1, 3000):
        all_.append(minute := position - draw.choice([0, 0, 0, 1, 20]))
        kept = revisions.with_revision(kept, position, minute)
    assert len(kept) <= revisions.REVISIONS
    for since in range(3000):
        first = min(all_[since:], default=END_OF_TIME)
        assert first - 100 < revisions.first_revised(kept, since) <= first


def test_the_advertisers_that_sent_last_are_kept(monkeypatch):
    monkeypatch.setattr(revisions, "ADVERTISERS", 3)
    known = {}
    for until, names in enumerate(["ab", "c", "ad"], 1):
        revisions.note_advertisers(known, names, until, 0)
    assert known == {"c": 2, "a": 3, "d": 3}
    revisions.note_advertisers(known, "", 4, 2)
    assert known == {"a": 3, "d": 3}


def test_the_documented_load_takes_files_with_and_without_the_mark(start_cluster, tmp_path):
    cluster, minute, table = start_cluster(*QUICK), story.days_ago(5), Warehouse(tmp_path)
    save(cluster, clicks(10, minute))
    table.update(cluster)
    give_up_all_files(cluster, minute)
    table.update(cluster)
    save(cluster, clicks(3, story.days_ago(1)))
    table.update(cluster)
    rows = table.db.execute("SELECT clicks, incomplete FROM counts ORDER BY start").fetchall()
    assert rows == [(0, True), (3, None)]


def test_an_advertiser_with_rates_is_known_without_new_events(world):
    world.publish(Book("a", 0, "rates", b"x"))
    (follower := Follower(world)).check()
    world.timeline.advertisers.clear()
    give_up_blocks(world)
    follower.catch_up()
    assert {name for (name, _), window in follower.table.items() if window["campaigns"]} == {"b"}


def test_a_step_of_an_earlier_release_leaves_its_advertisers_to_be_named(world, monkeypatch):
    assert not world.timeline.unnamed
    monkeypatch.setattr("kestrel.slowpath.step.ADVERTISERS", 0)
    world.send(event("e", OLD, advertiser="c"))
    world.settle()
    world.publish(Named(("c",), is_last=False))
    assert world.timeline.unnamed and "c" in world.timeline.advertisers
    world.publish(Named((), is_last=True))
    assert not world.timeline.unnamed


def test_an_advertiser_whose_counts_were_all_given_up_is_still_exported(followed):
    cluster, minute, _ = followed
    give_up_all_files(cluster, minute)
    result = cluster.cli("export", "--all", "--from", str(minute), "--to", str(minute + MINUTE_MS), "--json")
    assert [(row["advertiser"], row["incomplete"]) for row in json.loads(result.stdout)] == [("a1", True)]


@pytest.mark.parametrize("unnamed", [True, False])
def test_minutes_that_were_lost_with_their_advertisers_names_are_named_once(world, unnamed):
    (follower := Follower(world)).check()
    world.timeline.unnamed = unnamed
    give_up_blocks(world)
    follower.catch_up()
    named = follower.place.expired
    assert any(start <= OLD < end for start, end in named) == unnamed
    follower.catch_up()
    (newcomer := Follower(world)).catch_up()
    assert (follower.place.expired, newcomer.place.expired) == (named, ())
