"""The client, the cache of ranges, and the rules for deleting, with no cluster."""

import asyncio
import contextlib
import random
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from kestrel.archive.refold import restore_fold
from kestrel.archive.scan import Selection
from kestrel.counting.epoch import Rules
from kestrel.counting.fold import Fold
from kestrel.errors import Damaged, Invalid, NotFound, Unavailable
from kestrel.files import offloading
from kestrel.settings import DAY_MINUTES
from kestrel.slowpath.compaction import plan_compaction
from kestrel.slowpath.step import run_step
from kestrel.storage import ranges
from kestrel.storage.bucket import PART_BYTES, Bucket, BucketTrouble, bucket_url
from kestrel.storage.missing import Fetching, MissingFiles
from kestrel.storage.ranges import RangeCache, Remote
from kestrel.storage.store import Checksum
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import AcceptLoss, Deleted, Expire, Missing, Placed, Rewrite, Uploaded, Uploading
from tests.s3 import S3, Fault
from tests.slowpath.test_against_recount import Story
from tests.slowpath.world import MIDNIGHT, SETTINGS, World, event

URL = "s3://bucket/cluster"


def described(content: bytes, url: str) -> FileRef:
    return FileRef("0/file", "archive", len(content), Checksum(content).digest(), 0, 0, 0, bucket=url)


async def chunks_of(content: bytes) -> AsyncIterator[bytes]:
    for offset in range(0, len(content), 1 << 20):
        yield content[offset : offset + (1 << 20)]


def offload(world: World, s3: S3, refs: list[FileRef]) -> None:
    for ref in refs:
        path = world.store.path(ref.name)
        s3.put(f"history/{ref.name}", path.read_bytes())
        path.unlink()
    world.publish(Uploaded(s3.url, tuple(ref.name for ref in refs)))


@pytest.mark.parametrize("text", ["bucket", "s3://", "s3://B/x", "s3://bucket/../x", "s3://bucket//x", "gs://bucket"])
def test_a_wrong_address_is_refused(text: str):
    with pytest.raises(Invalid, match="s3://BUCKET/PREFIX"):
        bucket_url(text)


async def test_without_keys_nothing_is_asked(s3: S3, monkeypatch):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    with pytest.raises(BucketTrouble, match="AWS_ACCESS_KEY_ID"):
        await Bucket(s3.url).sizes()
    assert not s3.requests


@pytest.mark.parametrize("size", [1000, 2 * PART_BYTES + 1])
async def test_a_damaged_copy_never_replaces_an_object(s3: S3, size: int):
    content, bucket = random.Random(1).randbytes(size), Bucket(s3.url)
    ref = described(content, s3.url)
    await bucket.put(ref, chunks_of(content))
    with pytest.raises(Damaged):
        await bucket.put(ref, chunks_of(bytes(size)))
    assert s3.get("history/0/file") == content


async def test_only_the_buckets_word_makes_an_object_lost(s3: S3):
    ref = described(b"0123456789", s3.url)
    with pytest.raises(NotFound):
        await Bucket(s3.url).verify(ref)
    with pytest.raises(BucketTrouble, match="NoSuchBucket"):
        await Bucket(f"s3://{s3.name}-mistyped").verify(ref)
    s3.put("history/0/file", b"012")
    for offset in 0, 5:
        with pytest.raises(Damaged):
            await Bucket(s3.url).read(ref, offset, 5)
    s3.put("history/0/file", b"0123456789")
    s3.fault = Fault.CUTTING
    with pytest.raises(BucketTrouble):
        await Bucket(s3.url).verify(ref)


def test_lists_and_deletions_go_past_a_page(s3: S3):
    names = [f"1/{number}" for number in range(1001)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda name: s3.put(f"history/{name}", b"x"), [*names, "10/other"]))
    assert asyncio.run(Bucket(s3.url).sizes("1")) == dict.fromkeys(names, 1)
    asyncio.run(Bucket(s3.url).delete([*names, "1/never there"]))
    assert s3.sizes() == {"history/10/other": 1}


def test_a_process_that_has_used_the_bucket_exits_cleanly(s3: S3):
    """With obstore's coroutines, one in six aborted when it had a single core."""
    program = (
        "import asyncio, os; from kestrel.storage.bucket import Bucket; "
        f"os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]); asyncio.run(Bucket({s3.url!r}).sizes())"
    )
    assert {subprocess.run([sys.executable, "-c", program]).returncode for _ in range(20)} == {0}


def test_the_cache_is_bounded_and_right(s3: S3):
    rng = random.Random(2)
    content = rng.randbytes(1 << 20)
    s3.put("history/0/file", content)
    cache = RangeCache(200_000)
    file = Remote("0/file", described(content, s3.url), cache)
    for _ in range(20):
        wanted = [(rng.randrange(len(content) - 9000), rng.randrange(1, 9000)) for _ in range(5)]
        cache.prefetch(ranges.Range(file, *each) for each in wanted)
        assert all(file.read(offset, size) == content[offset : offset + size] for offset, size in wanted)
        assert cache.size <= cache.capacity


def test_a_scan_fetches_only_its_columns_and_only_once(s3: S3, tmp_path: Path):
    world, rng = World(tmp_path), random.Random(3)
    world.send(*(event(rng.randbytes(32).hex(), MIDNIGHT, publisher=f"p{n % 9}") for n in range(30_000)))
    world.settle()
    offload(world, s3, world.files("archive"))
    for _ in range(2):
        (part,) = Selection().parts(world.store, world.files("archive"))
        assert len(set(Selection().read(part, ["publisher"])["publisher"].to_pylist())) == 9
    assert s3.requests["GET"] <= 2 and s3.bytes_read < world.files("archive")[0].size / 10


def test_a_step_never_waits_for_the_bucket(s3: S3, tmp_path: Path):
    world = World(tmp_path)
    world.send(event("old", MIDNIGHT - 30))
    world.settle()
    offload(world, s3, world.files("archive", "index"))
    world.store.ranges, s3.fault = RangeCache(waits=False), Fault.PAUSED
    world.send(event("old", MIDNIGHT - 30), event("new", MIDNIGHT - 30))
    with pytest.raises(Fetching):
        run_step(world.store, world.next_step())
    s3.fault = Fault.NONE
    while world.timeline.archived < world.log[-1][0]:
        with contextlib.suppress(Fetching):
            world.step()
        time.sleep(0.01)
    world.check()


def deferring(s3: S3, root: Path) -> World:
    """A window has closed while the bucket hangs, and a duplicate and a new event of an old minute are deferred."""
    world = World(root)
    world.send(event("old", MIDNIGHT - 30))
    world.settle()
    offload(world, s3, world.files("archive", "index"))
    world.store.ranges, s3.fault = RangeCache(waits=False), Fault.PAUSED
    world.send(event("old", MIDNIGHT - 30), event("new", MIDNIGHT - 30), event("live", MIDNIGHT))
    world.wait(4)
    assert world.step(defers=True).exact_until > MIDNIGHT
    assert world.read("a", [MIDNIGHT, MIDNIGHT + 1])[0].campaigns == {"c": (1, 0, 0, 0)}
    assert world.timeline.holding(*[world.log[-1][0]] * 2) and plan_compaction(world.timeline) is None
    with pytest.raises(Unavailable, match="being counted"):
        world.timeline.check_complete(MIDNIGHT - 30, MIDNIGHT - 29, "a")
    return world


def test_a_closing_defers_what_needs_the_bucket(s3: S3, tmp_path: Path):
    world = deferring(s3, tmp_path)
    s3.fault = Fault.NONE
    while world.timeline.deferred:
        with contextlib.suppress(Fetching):
            world.step()
        time.sleep(0.01)
    assert not world.timeline.holding(0, world.timeline.position)
    assert sum(file.rows for file in world.files("archive")) == len(world.log)
    world.check()


@pytest.mark.parametrize("lost", ["object", "deferred archive"])
def test_deferred_records_are_held_once_a_file_is_absent(s3: S3, tmp_path: Path, lost: str):
    world = deferring(s3, tmp_path)
    timeline = world.timeline
    name = next(f.name for f in world.files("index") if f.bucket) if lost == "object" else timeline.deferred.file.name
    world.publish(Missing((name,)))
    world.step()
    assert not timeline.deferred and timeline.holding(*[world.log[-1][0]] * 2) == [timeline.absent[name]]
    assert world.read("a", [MIDNIGHT - 30, MIDNIGHT - 29])[0].campaigns == {"c": (1, 0, 0, 0)}


def test_a_replay_does_not_switch_past_deferred_records(tmp_path: Path):
    world = World(tmp_path)
    world.begin(Rules(), MIDNIGHT - 60)
    world.activate()
    world.wait(5)
    world.settle()
    world.send(event("old", MIDNIGHT - 30))
    world.step(defers=True)
    with pytest.raises(AssertionError, match=r"Switch.* was ignored"):
        world.switch()
    world.settle()
    world.switch()
    world.check()


@pytest.mark.parametrize("seed", range(3))
def test_a_random_history_in_a_bucket_equals_its_recount(s3: S3, tmp_path: Path, seed: int, monkeypatch):
    monkeypatch.setattr(ranges, "_TAIL_BYTES", 2000)
    story = Story(tmp_path, seed)
    world = story.world

    def upload() -> None:
        offload(world, s3, [ref for ref in world.files("archive", "index") if not ref.bucket])

    def fetching(action) -> None:
        while True:
            try:
                return action()
            except MissingFiles as error:
                for ref in error.refs:
                    world.store.path(ref.name).write_bytes(s3.get(f"history/{ref.name}"))

    actions = [story.send] * 6 + [story.wait] * 3 + [story.step, story.settle, story.replay, upload] * 3
    for _ in range(80):
        fetching(story.random.choice([*actions, story.compact]))
    upload()
    story.check_counts()
    story.check_archive()
    assert s3.requests["GET"]


def test_large_files_go_sooner_and_a_fold_is_built_from_whole_files(tmp_path: Path):
    world = World(tmp_path)
    world.send(event("open", MIDNIGHT))
    world.settle()
    timeline, (archive,) = world.timeline, world.files("archive")
    world.publish(Rewrite((archive.name,), (large := replace(archive, name="0/large", rows=20_000_000),)))
    for hours, names in (5, []), (2, [large.name]):
        world.wait(60 * hours)
        world.settle()
        assert [ref.name for ref in offloading.waiting(timeline)] == names
    with pytest.raises(MissingFiles):
        restore_fold(world.store, Fold(SETTINGS), [replace(large, bucket=URL)], MIDNIGHT, timeline.schedule)


def test_an_object_is_deleted_only_when_dropped_and_succeeded(tmp_path: Path):
    world = World(tmp_path, replace(SETTINGS, retention_ms=20 * DAY_MINUTES * 60_000))
    timeline = world.timeline

    def deletable(lost: tuple[str, ...] = ()) -> set[str]:
        return {ref.name for ref in offloading.deletable(timeline, lost, 100)}

    world.send(event("old", MIDNIGHT - 10 * DAY_MINUTES), event("yesterday", MIDNIGHT - 60))
    world.settle()
    archive, index = offloading.waiting(timeline)
    assert archive.start == MIDNIGHT - 10 * DAY_MINUTES
    world.publish(Uploading(URL, (archive.name, index.name)))
    assert not deletable()
    world.publish(Uploaded(URL, (archive.name,)))
    world.publish(Placed({archive.name: ("n0",)}))
    assert not deletable() and not timeline.files[archive.name].holders

    merged = replace(archive, name="0/merged.parquet")
    world.publish(Rewrite((archive.name, index.name), (merged,)))
    assert not deletable()
    world.publish(Uploaded(URL, (merged.name, index.name)))
    assert not deletable(lost=(merged.name,))
    assert deletable() == {archive.name, index.name}
    world.publish(Deleted((archive.name, index.name)))
    assert not timeline.unheld

    world.wait(11 * DAY_MINUTES)
    world.settle()
    world.publish(Expire(timeline.expirable()))
    assert deletable() == {merged.name}


def test_an_object_whose_loss_was_accepted_stays_until_retention_passes_it(tmp_path: Path):
    world = World(tmp_path, replace(SETTINGS, retention_ms=20 * DAY_MINUTES * 60_000))
    world.send(event("old", MIDNIGHT - 10 * DAY_MINUTES))
    world.settle()
    archive, index = offloading.waiting(timeline := world.timeline)
    world.publish(Uploaded(URL, (archive.name, index.name)))
    world.publish(Missing((archive.name,)))
    world.publish(AcceptLoss((archive.name, index.name), ()))
    assert [ref.name for ref in offloading.deletable(timeline, (), 100)] == [index.name]
    world.wait(11 * DAY_MINUTES)
    world.settle()
    world.publish(Expire(timeline.expirable()))
    assert archive.name in {ref.name for ref in offloading.deletable(timeline, (), 100)}
