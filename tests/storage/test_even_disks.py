"""Full archives move from crowded disks to emptier ones."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from kestrel.cluster.records import Member
from kestrel.control.levelling import Disk, Leveller
from kestrel.files import garbage, moves, transfer
from kestrel.files.placement import Move, Offer
from kestrel.timeline.files import FULL_ROWS
from tests.storage.rig import TODAY
from tests.storage.test_files import hold_downloads, rig, rounds, told
from tests.storage.waiting import until

__all__ = ["rig"]

GB = 10**9


def disk(name, used_gb, zone="", total_gb=100):
    return Disk(Member(name, "", "", name[0], (), zone=zone), int(used_gb * GB), total_gb * GB)


def chosen(disks, *offers):
    (leveller := Leveller()).survey(disks, 0)
    return [(move.giver, move.taker) for move in leveller.choose(offers, len(offers), 0)]


def offer(holders="abc", is_recent=False):
    return Offer("0/a.parquet", GB, tuple(holders), is_recent)


def test_nothing_moves_between_disks_that_are_about_as_full_as_each_other():
    assert not chosen([*map(disk, "abcd", (42, 40, 40, 36))], offer())


def test_a_copy_keeps_its_zone_and_shares_no_machine():
    holders = [disk("a", 60, "x"), disk("b", 20, "y"), disk("c", 20, "z")]
    assert chosen([*holders, disk("d", 1, "y"), disk("e", 10, "x"), disk("b2", 0, "x")], offer()) == [("a", "e")]
    assert not chosen([*holders, disk("d", 1, "y")], offer())
    assert chosen([*holders, disk("d", 1, "w")], offer()) == [("a", "d")]


def test_a_file_stays_while_a_holder_is_away_and_a_recent_one_until_space_is_short():
    disks = [*map(disk, "abcd", (20, 5, 5, 0))]
    assert chosen(disks, offer()) and not chosen(disks, offer("abx")) and not chosen(disks, offer(is_recent=True))
    assert chosen([disk("a", 30), *disks[1:]], offer(is_recent=True))


def test_moves_count_before_the_disks_show_them():
    moved = chosen([*map(disk, "abcde", (30, 15, 15, 5, 5))], *[offer()] * 100)
    assert len(moved) < 20 and abs(moved.count(("a", "d")) - moved.count(("a", "e"))) <= 1


def fullest_over_mean(minutes, levels, seed=0):
    """24 machines take 2 million events/s, half of them on one trio. Sizes and delays are the measured ones."""
    chance, names = random.Random(seed), [chr(ord("a") + at) for at in range(24)]
    logs = [(names[:3], 1e6 / 3)] * 3 + [(chance.sample(names[3:], 3), 2e5) for _ in range(5)]
    used, files, deletions, leveller = Counter(), {}, [], Leveller()
    for nodes, rate in logs:  # Ids, and two minutes of files that compaction has replaced.
        used.update(dict.fromkeys(nodes, rate * (12_000 + 2 * 60 * 33)))
    for now in range(3, 60 * minutes + 1, 3):
        for log, (nodes, rate) in enumerate(logs):
            used.update(dict.fromkeys(nodes, 3 * 33 * rate))
            if now * rate // FULL_ROWS > (now - 3) * rate // FULL_ROWS:
                files[f"{log}/{now}"] = tuple(nodes)
        used.subtract({giver: 33 * FULL_ROWS for giver, due in deletions if due == now})
        leveller.survey([disk(name, used[name] / GB, total_gb=64) for name in names], now)
        ages = {name: now - int(name.partition("/")[2]) for name in files}
        offers = [Offer(name, 33 * FULL_ROWS, files[name], age < 600) for name, age in ages.items() if age > 120]
        for move in leveller.choose(offers, levels, now):
            files[move.name] = tuple(move.taker if each == move.giver else each for each in files[move.name])
            used[move.taker] += 33 * FULL_ROWS
            deletions.append((move.giver, now + 90))
    return max(used.values()) / (used.total() / len(names))


def test_the_disks_of_a_large_advertiser_fill_little_sooner_than_the_others():
    assert fullest_over_mean(60, levels=0) > 3.9 and fullest_over_mean(60, levels=1) < 1.5


@pytest.fixture
async def archive(rig, monkeypatch):
    """A full one of yesterday."""
    monkeypatch.setattr(moves, "LEAST_BYTES", 0)
    return await rig.publish(replace(rig.write("archive", TODAY - 1), rows=FULL_ROWS))


def move_once(rig, is_pressing=False):
    rig.choose_move = lambda offer: "b" in offer.holders and Move(offer.name, "b", "d", is_pressing)


async def test_a_copy_is_deleted_only_after_it_has_moved_and_stays_there_under_the_next_leader(rig, archive):
    small, recent = rig.write("archive", TODAY - 1), replace(rig.write("archive"), rows=FULL_ROWS)
    await rig.publish(small, recent)
    move_once(rig)
    await until(lambda: rig.holders(archive) == "acd")
    await rig.take_over()
    await told(rig, "b", archive, held=False)
    assert not (await rig.nodes["a"].files.replicators[0].census()).missing and rig.copies(archive) == "abcd"
    await rounds(rig, "abcd", garbage.READER_ROUNDS)
    assert rig.copies(archive) == rig.holders(archive) == "acd"
    assert rig.holders(small) == rig.holders(recent) == "abc"


async def test_only_a_pressing_move_goes_on_under_load(rig, archive):
    rig.paused = True
    move_once(rig, is_pressing=True)
    await until(lambda: rig.holders(archive) == "acd")


async def test_a_move_ends_when_a_holder_goes_and_the_giver_keeps_its_copy(rig, archive, monkeypatch):
    released, targets = hold_downloads(rig, "d", monkeypatch), rig.nodes["a"].files.replicators[0]._targets
    move_once(rig)
    await until(lambda: targets.moves)
    assert rig.nodes["a"].files.replicators[0].may_place_on("d") and not rig.nodes["d"].files.holdings.missing
    rig.choose_move, rig.states["c"] = lambda offer: None, "gone"
    rig.voter("abe")
    await until(lambda: not targets.moves)
    released.set()
    await until(lambda: len(holders := rig.holders(archive)) == 3 and "c" not in holders)
    assert rig.holders(archive)[:2] == "ab"


async def pause_a_move(rig, monkeypatch):
    monkeypatch.setattr(transfer, "LAST_RESORT_TIMEOUT_S", 3600)  # About what a large archive gets.
    rig.paused = True
    move_once(rig)
    await until(lambda: rig.nodes["d"].files.transfers._downloads)
    rig.choose_move = lambda offer: None


async def test_a_paused_move_does_not_hold_up_its_files_repair(rig, archive, monkeypatch):
    """Bug 1570."""
    await pause_a_move(rig, monkeypatch)
    rig.states["c"] = "gone"
    rig.voter("abe")
    await until(lambda: "e" in rig.holders(archive) and not rig.missing_copies)


async def test_a_paused_move_does_not_hold_up_a_drain_to_the_same_node(rig, archive, monkeypatch):
    """Bug 1570."""
    block = await rig.publish(rig.write())
    await pause_a_move(rig, monkeypatch)
    rig.states["c"] = "draining"
    rig.voter("abd")
    await until(lambda: rig.holders(block) == rig.holders(archive) == "abd")
