import asyncio
import math
import os
import pickle
import random
import shutil
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from kestrel.errors import Invalid, NotLeader, Unavailable
from kestrel.files import catalog, copying, files, garbage, targets
from kestrel.files import holdings as duties
from kestrel.files import replicator as replicator
from kestrel.files.transfer import Urgency
from kestrel.limits import FREE_DISK_BYTES
from kestrel.log.route import Loss
from kestrel.net import connection
from kestrel.settings import Settings
from kestrel.slowpath import duties as leading
from kestrel.slowpath.compaction import Job
from kestrel.storage import copies
from kestrel.storage.store import DamagedFile, FileStore, MissingFiles
from kestrel.timeline.files import RUN_SUFFIX, FileRef
from kestrel.timeline.records import Rewrite
from kestrel.timeline.timeline import Timeline
from tests.storage.rig import TODAY, Rig
from tests.storage.waiting import flip, until


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """Everything runs quickly, apart from garbage collection, whose rounds the tests make themselves."""
    for name in "TICK_S", "HEALTH_S", "CALL_REPLICA_S", "CALL_HOLDER_S", "RETRY_S", "REVIEW_S":
        monkeypatch.setattr(replicator, name, 0.02)
    for name in "TICK_S", "RETRY_S":
        monkeypatch.setattr(copying, name, 0.02)
    monkeypatch.setattr(targets, "SETTLE_S", 0)
    monkeypatch.setattr(duties, "REPAIR_RETRY_S", 0.02)
    monkeypatch.setattr(duties, "SCRUB_REST_S", 0.05)
    monkeypatch.setattr(files, "ROUND_S", 3600)
    monkeypatch.setattr(files, "GRACE_S", 30)
    rig = Rig(tmp_path)
    await rig.start(*"abcdefg")
    await rig.take_over()
    yield rig
    await rig.close()


async def rounds(rig, names, count):
    for _ in range(count):
        for name in names:
            await rig.nodes[name].files.tidy(0)


async def told(rig, names, ref, held=True):
    await until(lambda: all(bool(rig.nodes[name].files.holdings.ref(ref.name)) == held for name in names))


def hold_downloads(rig, name, monkeypatch):
    """They wait until the event that is returned is set."""
    transfers, released = rig.nodes[name].files.transfers, asyncio.Event()
    download = transfers.download

    async def later(*arguments, **options):
        await released.wait()
        await download(*arguments, **options)

    monkeypatch.setattr(transfers, "download", later)
    return released


@pytest.mark.parametrize("name", ["../x", "0/../../x", "/etc/x", "0/", "x/y", "0/a\n", "0/.."])
def test_a_name_cannot_leave_the_store(tmp_path, name):
    with pytest.raises(Invalid):
        FileStore(tmp_path).path(name)


async def test_a_job_learns_of_all_its_missing_files_and_they_are_fetched(rig):
    refs = [await rig.publish(rig.write(size=size)) for size in (0, 1, 4 * copies.CHUNK_BYTES + 1)]
    with pytest.raises(MissingFiles) as raised:
        rig.nodes["d"].files.store.need(refs)
    await rig.nodes["d"].files.fetch(pickle.loads(pickle.dumps(raised.value)).refs)
    assert [rig.copies(ref) for ref in refs] == ["abcd"] * 3


async def test_fetching_passes_over_dead_and_damaged_holders(rig):
    ref = await rig.publish(rig.write())
    await rig.close()
    await rig.start("b", "c", "d")
    flip(rig.path("b", ref), 5)
    await rig.nodes["d"].files.fetch([ref])
    assert rig.copies(ref) == "acd"
    rig.path("d", ref).unlink()
    await rig.stop("c")
    with pytest.raises(Unavailable, match="no copy"):
        await rig.nodes["d"].files.fetch([ref])
    assert not rig.nodes["d"].files.store.names(0)


async def test_a_copy_that_is_put_back_on_a_replica_is_fetched_although_that_is_no_holder(rig):
    ref = replace(rig.write(), holders=("d", "e", "f"))
    await rig.nodes["d"].files.fetch([ref])
    assert rig.copies(ref) == "ad"


async def test_so_is_one_on_a_leader_that_was_silent_lately(rig):
    ref, rig.replica.route = replace(rig.write(), holders=("d", "e", "f")), replace(rig.replica.route, leader="a")
    rig.nodes["d"].files.transfers._silent["a"] = math.inf
    await rig.nodes["d"].files.fetch([ref])
    assert rig.copies(ref) == "ad"


async def test_a_silent_third_node_is_not_waited_for_and_gets_its_copy_later(rig, monkeypatch):
    monkeypatch.setattr(files, "GRACE_S", 0)
    monkeypatch.setattr(connection, "HANDSHAKE_S", 3600)
    await rig.stop("c")
    held = []
    async with await asyncio.start_server(lambda reader, writer: held.append(writer), "127.0.0.1", 0) as silent:
        rig.nodes["c"].network.port = silent.sockets[0].getsockname()[1]
        ref = await rig.publish(rig.write())
        assert ref.holders == ("a", "b")
        await until(lambda: rig.missing_copies == 1)
        for _ in range(100):
            await rig.nodes["a"].files.spread([ref], "abc")
        await rig.start("c")
        for writer in held:
            writer.close()
    await until(lambda: rig.holders(ref) == rig.copies(ref) == "abc" and not rig.missing_copies)


async def test_no_urgent_copies_pile_up_for_a_stalled_node_unless_it_is_needed(rig, monkeypatch):
    monkeypatch.setattr(files, "GRACE_S", 0.05)
    monkeypatch.setattr(files, "STALLED_S", 0.05)
    monkeypatch.setattr(files, "RESERVE_S", 60)
    leader, released = rig.nodes["a"].files, hold_downloads(rig, "c", monkeypatch)
    refs = [rig.write(size=files.SENT_ALONG_BYTES + 1) for _ in range(6)]
    for ref in refs[:5]:
        assert (await leader.spread([ref], "abc"))[0].holders == ("a", "b")
        monkeypatch.setattr(files, "GRACE_S", 60)  # Only c is late, however busy the machine is.
    monkeypatch.setattr(files, "GRACE_S", 0.05)
    monkeypatch.setattr(files, "RESERVE_S", 0.05)
    await rig.stop("b")
    needed = asyncio.ensure_future(leader.spread(refs[5:], "abc"))
    released.set()
    assert (await needed)[0].holders == ("a", "c")
    assert not any("c" in rig.copies(ref) for ref in refs[1:5])


async def test_new_files_need_two_machines_and_an_intact_original(rig):
    ref = rig.write()
    flip(rig.path("a", ref), 0)
    with pytest.raises(DamagedFile):
        await rig.publish(ref)
    await rig.stop("c")
    rig.machines["b"] = "a"
    with pytest.raises(Unavailable, match="two machines"):
        await rig.publish(rig.write())


async def test_a_steps_small_files_are_sent_along_and_only_its_large_one_is_pulled(rig, monkeypatch):
    large, *small = (rig.write(size=size) for size in (9 * copies.CHUNK_BYTES + 1, 10, 5000))
    released = hold_downloads(rig, "b", monkeypatch)
    publishing = asyncio.create_task(rig.publish(large, *small))
    await until(lambda: [rig.copies(ref) for ref in (large, *small)] == ["ac", "abc", "abc"])
    released.set()
    assert (await publishing).holders == ("a", "b", "c") and rig.copies(large) == "abc"


async def test_damage_that_two_checks_find_at_once_counts_once(rig):
    ref = await rig.publish(rig.write(), rig.write())
    await told(rig, "abc", ref)
    flip(rig.path("b", ref), 0)
    holdings = rig.nodes["b"].files.holdings
    assert not all(await asyncio.gather(holdings.check(ref), holdings.check(ref)))
    assert holdings.damaged == 1


async def test_a_copy_that_is_deleted_during_a_check_is_fetched_and_not_called_damaged(rig, monkeypatch):
    ref = await rig.publish(rig.write(), rig.write())
    await told(rig, "abc", ref)
    holdings = rig.nodes["b"].files.holdings
    intact = holdings._copies.intact

    async def deleted_meanwhile(*arguments):
        monkeypatch.setattr(holdings._copies, "intact", intact)
        rig.path("b", ref).unlink()
        return await intact(*arguments)

    monkeypatch.setattr(holdings._copies, "intact", deleted_meanwhile)
    assert not await holdings.check(ref)
    await until(lambda: rig.copies(ref) == "abc")
    assert holdings.damaged == 0


async def test_damage_that_is_written_during_a_check_counts_once(rig, monkeypatch):
    ref = await rig.publish(rig.write(), rig.write())
    await told(rig, "abc", ref)
    holdings, path = rig.nodes["b"].files.holdings, rig.path("b", ref)
    intact = holdings._copies.intact

    async def damaged_meanwhile(*arguments):
        monkeypatch.setattr(holdings._copies, "intact", intact)
        later = path.stat().st_mtime + 1
        flip(path, 0)
        os.utime(path, (later, later))
        return await intact(*arguments)

    monkeypatch.setattr(holdings._copies, "intact", damaged_meanwhile)
    await holdings.check(ref)
    await until(lambda: rig.copies(ref) == "abc")
    assert holdings.damaged == 1


@pytest.mark.parametrize("size", [copies.CHUNK_BYTES + 1, copies.CHECKED_BYTES, 2 * copies.CHECKED_BYTES + 1])
async def test_the_scrub_reads_a_file_of_any_size_to_its_end(rig, monkeypatch, size):
    monkeypatch.setattr(duties, "SCRUB_BYTES_PER_S", 2**30)
    ref = await rig.publish(rig.write(size=size), rig.write())
    await told(rig, "abc", ref)
    flip(rig.path("b", ref), size - 1)
    await until(lambda: rig.copies(ref) == "abc")
    assert [rig.nodes[name].files.holdings.damaged for name in "abc"] == [0, 1, 0]


@pytest.mark.parametrize("size", [files.SENT_ALONG_BYTES // 2, files.SENT_ALONG_BYTES // 2 + 1], ids=["sent", "pulled"])
async def test_small_files_come_with_the_request_and_are_checked_like_others(rig, size):
    refs = rig.write(size=size), rig.write(size=size)
    await rig.publish(*refs)
    assert [rig.copies(ref) for ref in refs] == ["abc"] * 2
    flip(rig.path("a", damaged := rig.write(size=size)), size - 1)
    with pytest.raises(DamagedFile):
        await rig.publish(rig.write(size=size), damaged)
    assert not list(rig.folder.glob(f"[bc]/files/{damaged.name}*"))


async def test_the_scrub_replaces_flipped_shortened_and_missing_copies(rig):
    refs = [await rig.publish(rig.write()) for _ in range(3)]
    await told(rig, "abc", refs[2])
    flip(rig.path("a", refs[0]), 999)
    flip(rig.path("b", refs[0]), 0)
    rig.path("b", refs[1]).write_bytes(b"short")
    rig.path("c", refs[2]).unlink()
    await until(lambda: all(rig.copies(ref) == "abc" for ref in refs))


async def test_a_false_report_of_damage_costs_no_copy(rig):
    ref = await rig.publish(rig.write())
    await told(rig, "a", ref)
    await rig.nodes["a"].files.discard(ref.name)
    assert rig.nodes["a"].files.holdings.damaged == 0


async def test_an_emptied_history_node_gets_its_files_back(rig):
    rig.history_nodes = "def"
    ref = await rig.publish(rig.write("archive", TODAY - 5))
    await until(lambda: rig.holders(ref) == "def")
    await rig.stop("e")
    shutil.rmtree(rig.folder / "e")
    await rig.start("e")
    await until(lambda: "e" in rig.copies(ref))


async def test_only_cold_archives_move_and_the_old_copies_go(rig):
    rig.history_nodes = "def"
    cold, *others = rig.write("archive", TODAY - 5), rig.write("archive"), rig.write("block", TODAY - 5)
    await rig.publish(cold, *others)
    await until(lambda: rig.holders(cold) == "def")
    await told(rig, "abc", cold, held=False)
    await rounds(rig, "abcdef", garbage.WRITER_ROUNDS)
    assert [rig.copies(ref) for ref in (cold, *others)] == ["def", "abc", "abc"]


async def test_a_gone_nodes_copies_are_rebuilt_while_moves_are_paused(rig):
    rig.history_nodes = "defg"
    ref = await rig.publish(rig.write("archive", TODAY - 5))
    await until(lambda: rig.holders(ref) == "def")
    rig.paused = True
    await rig.stop("d")
    rig.states["d"] = "gone"
    await until(lambda: "g" in rig.holders(ref) and not rig.missing_copies)
    rig.paused = False
    await until(lambda: rig.holders(ref) == "efg")


async def test_a_drain_goes_on_while_moves_are_paused(rig):
    """Bug 1520."""
    ref, rig.paused = await rig.publish(rig.write()), True
    rig.states["c"] = "draining"
    rig.voter("abd")
    await until(lambda: rig.holders(ref) == "abd")


async def test_a_draining_node_and_a_former_replica_are_emptied(rig):
    rig.history_nodes = "defg"
    cold, block = rig.write("archive", TODAY - 5), rig.write()
    await rig.publish(cold, block)
    await until(lambda: rig.holders(cold) == "def")
    rig.states["d"] = "draining"
    rig.voter("abe")
    await until(lambda: (rig.holders(cold), rig.holders(block)) == ("efg", "abe"))


async def test_a_node_is_not_done_with_until_the_leader_knows_that_it_drains(rig):
    rig.history_nodes = "defg"
    cold = rig.write("archive", TODAY - 5)
    await rig.publish(cold)
    await until(lambda: rig.holders(cold) == "def")
    replicator = rig.nodes["a"].files.replicators[0]
    assert [name for name in "adg" if replicator.may_place_on(name)] == ["a", "d"]
    rig.states["d"] = "draining"
    await until(lambda: rig.holders(cold) == "efg" and not replicator.may_place_on("d"))


async def test_a_silent_holders_copies_count_as_missing_before_it_is_declared_gone(rig):
    ref = await rig.publish(rig.write(), rig.write())
    await told(rig, "abc", ref)
    await rig.stop("c")
    await until(lambda: rig.missing_copies == 2)
    await rig.start("c")
    await until(lambda: rig.missing_copies == 0)


async def test_a_gone_holder_stays_listed_while_it_may_have_the_last_copy(rig):
    ref = await rig.publish(rig.write())
    await told(rig, "abc", ref)
    await rig.stop("c")
    rig.states["c"] = "gone"
    rig.voter("abd")
    rig.path("a", ref).unlink()
    rig.path("b", ref).unlink()
    await until(lambda: rig.missing_copies == 3)
    assert rig.holders(ref) == "abc"
    await rig.start("c")
    await until(lambda: rig.holders(ref) == "abd" and rig.copies(ref) == "abcd")


async def test_a_census_finds_what_no_routine_call_has_noticed(rig, monkeypatch):
    monkeypatch.setattr(duties, "SCRUB_REST_S", 3600)
    await rig.close()
    await rig.start(*"abcdefg")
    await rig.take_over()
    ref = await rig.publish(rig.write())
    census = rig.nodes["a"].files.replicators[0].census
    assert not (await census()).missing
    downloads = hold_downloads(rig, "c", monkeypatch)
    rig.path("c", ref).unlink()
    assert (await census()).remaking == 1
    downloads.set()
    await until(lambda: rig.copies(ref) == "abc" and not rig.missing_copies)
    await rig.stop("c")
    assert (await census()).silent == ("c",)


async def test_copies_are_said_to_be_remade_only_if_there_is_a_source_and_a_taker(rig):
    kept, doomed = await rig.publish(rig.write()), await rig.publish(rig.write())
    await told(rig, "abc", doomed)
    await rig.stop("c")
    rig.states["c"] = "gone"
    await until(lambda: rig.shortfall.homeless == 2)
    assert not rig.shortfall.remaking
    for name in "ab":
        rig.path(name, doomed).unlink()
    await until(lambda: (rig.shortfall.cut_off, rig.shortfall.last_holders) == (1, ("c",)))
    rig.path("c", doomed).unlink()
    await rig.start("c")
    del rig.states["c"]
    await until(lambda: rig.shortfall.lost_names == (doomed.name,) and rig.copies(kept) == "abc")
    assert (rig.shortfall.remaking, rig.shortfall.cut_off, rig.missing_copies) == (0, 0, 3)


async def test_a_gone_holders_copies_stay_missing_while_the_files_are_reviewed(rig, monkeypatch):
    ref = await rig.publish(rig.write(), rig.write())
    await told(rig, "abc", ref)
    await rig.stop("c")
    await until(lambda: (rig.shortfall.silent, rig.missing_copies) == (("c",), 2))
    catalog = rig.nodes["a"].files.replicators[0]._catalog
    with monkeypatch.context() as endless_review:
        endless_review.setattr(replicator, "_EXAMINED_BETWEEN_PAUSES", 0)
        rig.states["c"] = "gone"
        await until(lambda: "c" in rig.nodes["a"].files.replicators[0]._targets.gone)
        await rig.stop("b")
        await until(lambda: catalog.holders["b"].silent)
        await rig.start("b")
        await until(lambda: not catalog.holders["b"].doubted)
        assert rig.missing_copies >= 2
    await until(lambda: rig.shortfall.homeless == rig.missing_copies == 2)


async def test_a_new_replica_lacks_the_files_that_it_is_still_to_be_given(rig):
    ref = await rig.publish(rig.write())
    rig.paused = True
    rig.voter("abd")
    await rig.nodes["a"].files.replicators[0].enrol("d", None)
    assert rig.nodes["d"].files.holdings.missing == 1
    rig.paused = False
    await until(lambda: not rig.nodes["d"].files.holdings.missing)
    assert "d" in rig.copies(ref)


async def test_copies_that_can_wait_leave_the_receiver_room_for_its_log(rig):
    ref, wal = await rig.publish(rig.write()), rig.nodes["c"].wal
    await told(rig, "c", ref)
    wal.free_bytes = FREE_DISK_BYTES + 5000
    rig.path("c", ref).unlink()
    await until(lambda: rig.shortfall.homeless == 1)
    assert (await rig.nodes["a"].files.spread([rig.write()], "abc", Urgency.REPAIR))[0].holders == ("a", "b")
    assert not rig.nodes["a"].files._late, "bug 1574: the next urgent copy would not be waited for"
    assert (await rig.publish(rig.write())).holders == ("a", "b", "c")
    wal.free_bytes = 1 << 40
    await until(lambda: rig.copies(ref) == "abc")


@pytest.mark.parametrize(
    "loss, kept",
    [(Loss(2, 1, 1, 100), 1), (Loss(3, 1, 1, 100, False, 2), 1), (Loss(2, 1, 1, 100, False), 0)],
    ids=["accepted", "and then all crashed", "all only crashed"],
)
async def test_files_that_an_accepted_loss_leaves_behind_outlast_garbage_collection(rig, loss, kept):
    listed, (forgotten,) = await rig.publish(rig.write()), await rig.nodes["a"].files.spread([rig.write()], "abc")
    content = rig.path("b", forgotten).read_bytes()
    rig.replica.route = replace(rig.replica.route, loss=loss)
    await rounds(rig, "b", 1)
    await rig.nodes["a"].files.spread([rig.write()], "abc")
    await rounds(rig, "b", garbage.WRITER_ROUNDS)
    assert rig.nodes["b"].files.store.names(0) == {listed.name}
    assert [path.read_bytes() for path in (rig.folder / "b").glob("salvage/0/*")] == [content] * kept


async def test_garbage_goes_after_its_grace_and_only_on_a_confirmed_leaders_word(rig):
    old, unpublished = await rig.publish(rig.write()), rig.write()
    (new,) = await rig.nodes["a"].files.spread([rig.write()], "abc")
    await rig.propose(Rewrite((old.name,), (new,)))
    await rig.nodes["d"].files.fetch([new])
    await told(rig, "abc", new)
    rig.deposed = True
    await rounds(rig, "ad", garbage.WRITER_ROUNDS)
    rig.deposed = False
    await rounds(rig, "abcd", garbage.READER_ROUNDS - 1)
    assert [rig.copies(ref) for ref in (old, new, unpublished)] == ["abc", "abcd", "a"]
    rig.nodes["b"].files.store.need([old])
    await rounds(rig, "abcd", 1)
    assert [rig.copies(ref) for ref in (old, new, unpublished)] == ["b", "abc", "a"]
    await rounds(rig, "ab", garbage.WRITER_ROUNDS)
    assert [rig.copies(ref) for ref in (old, new, unpublished)] == ["", "abc", ""]


async def test_a_spare_copy_that_turns_out_to_be_the_last_restores_the_others(rig):
    ref = await rig.publish(rig.write())
    await rig.nodes["d"].files.fetch([ref])
    for name in "abc":
        rig.path(name, ref).unlink()
    await rounds(rig, "d", garbage.READER_ROUNDS)
    await until(lambda: rig.copies(ref).startswith("abc"))


async def test_a_reader_does_not_wait_behind_a_paused_move(rig):
    ref = await rig.publish(rig.write())
    rig.paused = True
    move = asyncio.create_task(rig.nodes["a"].files.transfers.store_on("d", [ref], Urgency.MOVE))
    await until(lambda: ref.name in rig.nodes["d"].files.transfers._downloads)
    await asyncio.gather(*(rig.nodes["d"].files.fetch([ref]) for _ in range(3)))
    assert rig.copies(ref) == "abcd"
    await move


async def test_a_settled_catalog_costs_the_same_traffic_whatever_its_size(rig):
    refs = await rig.nodes["a"].files.spread([rig.write(size=1) for _ in range(300)], "abc")
    await rig.publish(*(replace(ref, holders=()) for ref in refs))
    await until(lambda: all(rig.nodes[name].files.holdings.ref(ref.name) for name in "bc" for ref in refs))
    counters = rig.nodes["a"].network.counters
    before = counters.messages_sent, counters.bytes_sent
    await until(lambda: counters.messages_sent > before[0] + 20)
    assert (counters.bytes_sent - before[1]) / (counters.messages_sent - before[0]) < 200


@pytest.mark.parametrize("seed", range(3))
async def test_no_file_is_lost_while_it_is_moved_collected_and_damaged_at_once(rig, monkeypatch, seed):
    monkeypatch.setattr(garbage, "READER_ROUNDS", 1)
    chance = random.Random(seed)
    refs = [rig.write(*kind) for kind in [("block", TODAY), ("archive", TODAY - 5), ("archive", TODAY - 9)] * 2]
    await rig.publish(*refs)
    for _ in range(60):
        draw, ref = chance.random(), chance.choice(refs)
        if draw < 0.2:
            rig.history_nodes = chance.sample("bcdefg", 3)
        elif draw < 0.4:
            rig.voter(["a", *chance.sample("bcdefg", 2)])
        elif draw < 0.5:
            await rig.take_over()
        elif draw < 0.7 and len(intact := set(rig.holders(ref)) & set(rig.copies(ref))) >= 3:
            rig.path(chance.choice(sorted(intact)), ref).unlink(missing_ok=True)
        await asyncio.gather(*(rounds(rig, name, 1) for name in rig.nodes), asyncio.sleep(chance.random() / 30))
    async with asyncio.timeout(60):
        while not all(len(rig.holders(ref)) == 3 and rig.holders(ref) == rig.copies(ref) for ref in refs):
            await rounds(rig, rig.nodes, 1)


async def test_a_jobs_output_that_found_no_second_machine_is_deleted_at_once(rig):
    await rig.stop("b")
    await rig.stop("c")
    files, ref = rig.nodes["a"].files, rig.write()
    with pytest.raises(Unavailable):
        await files.spread_or_delete([ref], "abc")
    assert not files.store.has(ref)


async def test_work_that_can_wait_leaves_room_for_the_log(rig, monkeypatch):
    node = rig.nodes["a"]
    monkeypatch.setattr(node, "wal", SimpleNamespace(free_bytes=1 << 30), raising=False)
    node.files.require_room(100 << 20)
    with pytest.raises(Unavailable, match="too full"):
        node.files.require_room(500 << 20)


async def test_a_small_compaction_of_a_large_partition_waits_for_a_wide_margin(rig, monkeypatch):
    node = rig.nodes["a"]
    monkeypatch.setattr(node, "wal", SimpleNamespace(free_bytes=5 << 30), raising=False)
    held = {str(name): FileRef(str(name), "archive", 50 << 20, b"", 1, 0, 1) for name in range(400)}
    monkeypatch.setattr(leading, "plan_compaction", lambda timeline: Job((held["0"], held["1"]), 0, 1))
    with pytest.raises(Unavailable, match="too full"):
        await leading.compact_once(node, SimpleNamespace(timeline=Timeline(Settings(), files=held), propose=None))


async def test_files_are_not_collected_while_they_are_being_spread(rig, monkeypatch):
    """A compaction would otherwise replace its inputs with a file that nobody has."""
    ref = rig.write(size=files.SENT_ALONG_BYTES + 1)
    stalled = hold_downloads(rig, "c", monkeypatch)
    spreading = asyncio.create_task(rig.nodes["a"].files.spread([ref], "abc", Urgency.REPAIR))
    await until(lambda: rig.copies(ref) == "ab")
    await rounds(rig, "ab", garbage.WRITER_ROUNDS + 1)
    assert rig.copies(ref) == "ab"
    stalled.set()
    assert (await spreading)[0].holders == ("a", "b", "c")


@pytest.mark.parametrize("seed", range(3))
async def test_no_file_is_lost_if_disks_are_emptied_as_soon_as_a_census_is_clean(rig, monkeypatch, seed):
    monkeypatch.setattr(replicator, "CALL_HOLDER_S", 3600)
    monkeypatch.setattr(replicator, "CALL_REPLICA_S", 3600)
    chance = random.Random(seed)
    refs = [rig.write(*kind) for kind in [("block", TODAY), ("archive", TODAY - 5), ("archive", TODAY - 9)] * 2]
    await rig.publish(*refs)
    for _ in range(25):
        async with asyncio.timeout(60):
            while (await rig.nodes["a"].files.replicators[0].census()).missing:
                await asyncio.sleep(0.01)
        assert all(len(rig.copies(ref)) >= 3 for ref in refs)
        draw, victim = chance.random(), chance.choice("bcdefg")
        if draw < 0.3:
            rig.history_nodes = chance.sample("bcdefg", 3)
        elif draw < 0.5:
            rig.voter(["a", *chance.sample("bcdefg", 2)])
        await asyncio.sleep(chance.random() / 20)
        await rig.stop(victim)
        shutil.rmtree(rig.folder / victim, ignore_errors=True)
        await rig.start(victim)


@pytest.mark.parametrize(("trip_s", "at_once"), [(0.0, 1), (0.1, 6)])
async def test_a_distant_source_is_asked_for_several_chunks_at_once(rig, monkeypatch, trip_s, at_once):
    ref, network, waiting = await rig.publish(rig.write(size=25 * copies.CHUNK_BYTES)), rig.nodes["d"].network, [0]
    call, rig.trips_s = network.call, dict.fromkeys("abc", trip_s)

    async def counted(*request, **options):
        waiting.append(waiting[-1] + 1)
        try:
            return await call(*request, **options)
        finally:
            waiting.append(waiting[-1] - 1)

    monkeypatch.setattr(network, "call", counted)
    with pytest.raises(Unavailable):  # Sources that fail must give their part of the window back.
        await rig.nodes["d"].files.fetch([replace(ref, name="0/absent")])
    await until(lambda: not waiting[-1])
    del waiting[:-1]
    await rig.nodes["d"].files.fetch([replace(ref, holders=("b",))])
    assert "d" in rig.copies(ref) and max(waiting) == at_once


async def test_a_copy_comes_from_the_nearest_region(rig):
    refs = [await rig.publish(rig.write()) for _ in range(8)]
    rig.trips_s = {"a": 0.07, "c": 0.03}
    await rig.nodes["d"].files.fetch(refs)
    assert {node for node, _ in rig.nodes["d"].network._links} == {"b"}


async def test_a_stripes_run_of_ids_is_kept_until_the_timeline_drops_it(rig):
    ref = rig.write(RUN_SUFFIX[1:])
    rig.timeline.spread.runs = [SimpleNamespace(file=ref)]
    await until(lambda: 0 in rig.nodes["a"].files.replicators)
    await rounds(rig, "a", garbage.READER_ROUNDS)
    assert rig.copies(ref) == "a"
    rig.timeline.spread.runs = []
    await rounds(rig, "a", garbage.READER_ROUNDS)
    assert rig.copies(ref) == ""


@pytest.mark.parametrize(("kind", "age_s", "blamed"), [("run", 3600, 0), ("run", -1, 1), ("archive", 3600, 1)])
async def test_a_run_from_before_the_start_may_be_unfinished_without_blame_for_the_disk(rig, kind, age_s, blamed):
    ref, holdings = rig.write(kind), rig.nodes["a"].files.holdings
    flip(path := rig.path("a", ref), 10)
    os.utime(path, (path.stat().st_mtime - age_s,) * 2)
    assert not await holdings.check(ref) and holdings.damaged == blamed and not path.exists()


async def test_a_spread_partitions_hours_move_to_different_nodes_at_once(rig, monkeypatch):
    async def homes(partition, periods):
        return {period: tuple("def" if period % 2 else "bcg") for period in periods}

    monkeypatch.setattr(rig, "homes", homes)
    released = hold_downloads(rig, "g", monkeypatch), hold_downloads(rig, "f", monkeypatch)
    monkeypatch.setattr(copying, "BATCH_FILES", 1)
    early, late, joined_index, index = (
        replace(ref := rig.write(kind, TODAY - 5), end=ref.end + 60 * hour, share=(0, 2), rows=rows)
        for kind, hour, rows in [("archive", 0, 1), ("archive", 1, 1), ("index", 0, 2**28), ("index", 0, 1)]
    )
    await rig.publish(early, late, joined_index, index)
    replicating = rig.nodes["a"].files.replicators[0]
    await until(lambda: all(map(replicating._copier.is_giving_to, "fg")))
    for each in released:
        each.set()
    await until(lambda: [*map(rig.holders, (early, late, joined_index, index))] == ["def", "bcg", "def", "abc"])


async def test_a_quiet_review_looks_at_a_bounded_number_of_files_and_gets_round_to_all(rig, monkeypatch):
    monkeypatch.setattr(replicator, "REVIEWED_FILES", 1)
    refs = [rig.write(day=TODAY - day) for day in range(8)]
    await rig.publish(*refs)
    await told(rig, "abc", refs[-1])
    await until(lambda: not rig.nodes["a"].files.replicators[0]._catalog.changed)
    replicating, reviews = rig.nodes["a"].files.replicators[0], []
    ask_homes, examine = replicating._targets.ask_homes, replicating._examine
    monkeypatch.setattr(replicating._targets, "ask_homes", lambda staying: reviews.append(None) or ask_homes(staying))
    monkeypatch.setattr(replicating, "_examine", lambda name: (reviews.append(name), examine(name)))
    await until(lambda: {*reviews} >= {ref.name for ref in refs} and reviews.count(None) > 16)
    assert len(reviews) < 2 * reviews.count(None) + 10


async def test_a_takeover_makes_no_holder_unhealthy_while_its_long_list_arrives(rig, monkeypatch):
    refs = [rig.write() for _ in range(4)]
    await rig.publish(*refs)
    holdings = rig.nodes["b"].files.holdings
    await until(lambda: 0 in holdings.of and holdings.of[0].whole and len(holdings.of[0].refs) == 4)
    await holdings._assign(duties.Assign(0, 0, 1, [], [], more=True))
    assert not holdings.of[0].whole and holdings.of[0].is_known
    await holdings._assign(duties.Assign(0, 1, 2, [replace(refs[0], name="0/gone")], [], more=True))
    await holdings._assign(duties.Assign(0, 0, 1, [], [], more=True))
    assert not holdings.of[0].is_known


async def test_a_former_leader_stops_sending_its_long_list_to_a_node_that_enrols(rig, monkeypatch):
    """Its list and the new leader's would keep replacing each other, and the node would never be ready."""
    monkeypatch.setattr(catalog, "_FILES_IN_ASSIGN", 1)
    await rig.publish(*(rig.write() for _ in range(40)))
    former, holdings = rig.nodes["a"].files.replicators[0], rig.nodes["b"].files.holdings
    await until(lambda: 0 in holdings.of and len(holdings.of[0].refs) == 40)
    del holdings.of[0]
    enrolling = asyncio.create_task(former.enrol("b", None))
    await rig.take_over()
    with pytest.raises(NotLeader):
        await asyncio.wait_for(enrolling, 20)
    await until(lambda: 0 in holdings.of and holdings.of[0].whole and not rig.shortfall.unconfirmed)


@pytest.mark.parametrize(("log", "warming_s", "kept"), [(1024, 100, True), (1024, 1000, False), (1, 100, False)])
async def test_retired_files_stay_for_a_fold_that_is_built_slowly_but_not_for_ever(rig, log, warming_s, kept):
    old = await rig.publish(rig.write())
    await told(rig, "b", old)  # Or else the next wait could end before b has heard of the file at all.
    (new,) = await rig.nodes["a"].files.spread([rig.write()], "abc")
    await rig.propose(Rewrite((old.name,), (new,)))
    await told(rig, "b", old, held=False)
    rig.nodes["b"].partitions[log] = SimpleNamespace(warming_s=warming_s)
    await rounds(rig, "b", garbage.READER_ROUNDS + 1)
    assert ("b" in rig.copies(old)) == kept


async def test_a_repeated_census_joins_a_long_look_and_a_new_question_does_not(rig, monkeypatch):
    """A caller waits only ten seconds, and listing a large bucket takes longer."""
    await rig.publish(rig.write())
    replicating, listed, looks = rig.nodes["a"].files.replicators[0], asyncio.Event(), []
    monkeypatch.setattr(replicating.objects, "recount", lambda: looks.append(None) or listed.wait())
    censuses = []
    for within_s in 0, 10, 20, 0, None:
        censuses.append(asyncio.create_task(replicating.census(within_s)))
        await asyncio.sleep(0.01)
    assert len(looks) == 3
    listed.set()
    assert not any(each.missing for each in await asyncio.gather(*censuses))


async def test_a_large_steps_block_is_not_missing_on_its_way_from_a_stripe_to_the_home(rig, monkeypatch):
    """Bug 1571."""
    monkeypatch.setattr(replicator, "ARRIVING_S", 3600)
    monkeypatch.setattr(catalog, "LARGE_BYTES", 0)
    await until(lambda: (each := rig.nodes["a"].files.replicators.get(0)) and each.loaded)
    held = [hold_downloads(rig, name, monkeypatch) for name in "bc"]
    ref = await rig.publish(rig.write(), nodes="ad")
    await told(rig, "ad", ref)
    assert (await rig.nodes["a"].files.replicators[0].census()).unconfirmed == 1
    assert not rig.missing_copies
    for released in held:
        released.set()
    await until(lambda: rig.holders(ref) == "abc")


async def test_a_file_that_is_published_during_a_wait_must_get_its_third_copy(rig, monkeypatch):
    """Bug 2095. The question was asked long before its first census. Later files don't keep it waiting for ever."""
    monkeypatch.setattr(replicator, "ARRIVING_S", 3600)
    monkeypatch.setattr(catalog, "LARGE_BYTES", 0)
    await until(lambda: (each := rig.nodes["a"].files.replicators.get(0)) and each.loaded)
    asked_at, _ = time.monotonic(), [hold_downloads(rig, name, monkeypatch) for name in "bc"]
    monkeypatch.setattr(replicating := rig.nodes["a"].files.replicators[0], "_reread", AsyncMock(return_value=0))
    for _ in range(2):
        await told(rig, "ad", await rig.publish(rig.write(), nodes="ad"))
        assert (await replicating.census(time.monotonic() - asked_at)).unconfirmed == 1


async def test_a_homes_replicas_stay_healthy_while_a_stripes_whole_block_moves_to_them(rig, monkeypatch):
    """Bug 1660."""
    monkeypatch.setattr(replicator, "COMING_HOME_S", 3600)
    await until(lambda: (each := rig.nodes["a"].files.replicators.get(0)) and each.loaded)
    released = hold_downloads(rig, "c", monkeypatch)
    ref = await rig.publish(rig.write(), nodes="abd")
    await told(rig, "abd", ref)
    await (replicating := rig.nodes["a"].files.replicators[0]).census()
    assert replicating._owed == {ref.name: ("c",)} and not rig.nodes["c"].files.holdings.missing
    monkeypatch.setattr(replicator, "COMING_HOME_S", 0)
    await until(lambda: rig.nodes["c"].files.holdings.missing == 1)
    released.set()
    await until(lambda: rig.holders(ref) == "abc")


async def test_a_slow_third_node_is_not_waited_for_again_and_stays_healthy(rig, monkeypatch):
    monkeypatch.setattr(files, "GRACE_S", 0)
    monkeypatch.setattr(files, "STALLED_S", 3600)
    monkeypatch.setattr(replicator, "ARRIVING_S", 3600)
    monkeypatch.setattr(catalog, "LARGE_BYTES", files.SENT_ALONG_BYTES)
    await until(lambda: (each := rig.nodes["a"].files.replicators.get(0)) and each.loaded)
    released, refs = hold_downloads(rig, "c", monkeypatch), []
    for _ in range(3):
        refs.append(await rig.publish(rig.write(size=files.SENT_ALONG_BYTES + 1)))
        monkeypatch.setattr(files, "GRACE_S", 3600)
    assert {ref.holders for ref in refs} == {("a", "b")}
    assert (await rig.nodes["a"].files.replicators[0].census()).unconfirmed == 3
    assert not (rig.missing_copies or rig.nodes["c"].files.holdings.missing)
    monkeypatch.setattr(replicator, "ARRIVING_S", 0)
    await until(lambda: rig.missing_copies == rig.nodes["c"].files.holdings.missing == 3)
    released.set()
    await until(lambda: all(rig.holders(ref) == rig.copies(ref) == "abc" for ref in refs))
