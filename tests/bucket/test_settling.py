"""When a leader uploads small files, which wait for compaction."""

from types import SimpleNamespace

import pytest

from kestrel.files import objects
from kestrel.files.objects import ROUND_S, SETTLE_S, Objects
from kestrel.timeline.files import FileRef

PROMISED_S = 180


class Partition:
    """It has at most one file that belongs in the bucket."""

    number = 0

    def __init__(self):
        self.now, self.uploaded_at = 0.0, []
        self.timeline = SimpleNamespace(files={}, table=None)
        self.change_leader()

    def change_leader(self):
        self._leader = Objects(self, "s3://bucket/history", None, None, None)
        self._leader._upload_batch = self._upload

    def replace_file(self):
        ref = FileRef(f"0/{self.now}.parquet", "archive", 1, b"", 1, 0, 1)
        self.timeline.files = {ref.name: ref}

    async def play_round(self):
        await self._leader._upload_waiting()
        await self._leader._survey()
        self.now += ROUND_S

    async def _upload(self, _):
        self.uploaded_at.append(self.now)
        self.timeline.files = {}


@pytest.fixture
def partition(monkeypatch):
    async def no_objects(*_):
        return []

    monkeypatch.setattr(objects, "Bucket", lambda url: None)
    monkeypatch.setattr(objects, "summaries", no_objects)
    monkeypatch.setattr(objects, "time", SimpleNamespace(monotonic=lambda: 1000 + partition.now))
    monkeypatch.setattr(objects.offloading, "waiting", lambda timeline: list(timeline.files.values()))
    return (partition := Partition())


@pytest.mark.parametrize("tenure_s", [2 * ROUND_S, SETTLE_S])
async def test_takeovers_do_not_start_the_wait_again(partition, tenure_s):
    await partition.play_round()
    partition.replace_file()
    while partition.now < PROMISED_S:
        await partition.play_round()
        if partition.now % tenure_s == 0:
            partition.change_leader()
    assert partition.uploaded_at


async def test_a_merge_in_the_last_round_does_not_start_the_wait_again(partition):
    await partition.play_round()
    while partition.now < PROMISED_S:
        partition.replace_file()
        await partition.play_round()
    assert partition.uploaded_at


@pytest.mark.parametrize("inherits", [False, True])
async def test_a_file_that_comes_after_a_takeover_waits_for_compaction(partition, inherits):
    if inherits:
        partition.replace_file()
    for _ in range(2):
        await partition.play_round()
    partition.replace_file()
    published_at = partition.now
    while partition.timeline.files:
        await partition.play_round()
    assert partition.uploaded_at[-1] == published_at + SETTLE_S
