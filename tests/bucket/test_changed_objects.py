"""An object of the right size may hold other bytes, and neither `cluster wait` nor status may pass it."""

import random

import pytest

from kestrel.files.verified import Verified
from kestrel.storage.bucket import Bucket
from tests.bucket.test_archive import DAY, QUICK, START, key_of, offload, problems
from tests.bucket.test_objects import described
from tests.cluster import Cluster, event, wait_until
from tests.s3 import S3
from tests.serving.reading import save


def flipped(content: bytes) -> bytes:
    return content[:10] + bytes([content[10] ^ 1]) + content[11:]


@pytest.fixture
def archived(start_cluster, s3: S3, monkeypatch) -> tuple[Cluster, dict]:
    """Its nodes then run at their own pace, so the scrub comes too late to help."""
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", time=START - days * DAY) for days in (0, 20)])
    file = offload(cluster)[0]
    cluster.stop()
    monkeypatch.delenv("KESTREL_SETTLE")
    return cluster, file


@pytest.mark.parametrize("while_stopped", [False, True])
def test_the_wait_fails_until_a_changed_object_is_put_right(archived, s3: S3, while_stopped: bool):
    cluster, file = archived
    content = s3.get(key_of(file))
    if not while_stopped:
        cluster.start()
        assert cluster.cli("cluster", "wait").returncode == 0
    s3.put(key_of(file), flipped(content))
    if while_stopped:
        cluster.start()
    assert cluster.cli("cluster", "wait", "--timeout", "20s").returncode == 1
    wait_until(lambda: file["name"] in problems(cluster), "the alarm")
    s3.put(key_of(file), content)
    assert cluster.cli("cluster", "wait").returncode == 0


def test_a_lost_object_stays_lost_if_a_damaged_copy_is_put_back(archived, s3: S3):
    cluster, file = archived
    content = s3.get(key_of(file))
    s3.delete(key_of(file))
    cluster.start()
    wait_until(lambda: file["name"] in problems(cluster), "the alarm")
    s3.put(key_of(file), flipped(content))
    assert cluster.cli("cluster", "wait", "--timeout", "20s").returncode == 1
    assert file["name"] in problems(cluster)


async def unread(s3: S3, ref, damaged=()) -> list[str]:
    """As a new leader finds them."""
    verified = Verified(Bucket(s3.url), 0)
    await verified.open()
    found = await verified.review([ref], await Bucket(s3.url).listing("0"), damaged)
    await verified.save()
    return [*found]


async def test_a_new_leader_rereads_only_what_has_changed_or_was_found_damaged(s3: S3):
    ref = described(content := random.Random(1).randbytes(100), s3.url)
    s3.put(f"history/{ref.name}", content)  # By an earlier release.
    assert await unread(s3, ref) == [] == await unread(s3, ref)
    s3.put(f"history/{ref.name}", flipped(content))
    assert await unread(s3, ref) == [ref.name]
    s3.put(f"history/{ref.name}", content)
    assert await unread(s3, ref) == []
    await unread(s3, ref, damaged=[ref.name])
    assert await unread(s3, ref) == [ref.name]
    s3.put("history/verified/0", b"rotten")
    assert await unread(s3, ref) == [ref.name]
