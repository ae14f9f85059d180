"""Two clusters that were started from copies of the same disks, with their requests to the bucket in a chosen order."""

import asyncio
from types import SimpleNamespace

import pytest

from kestrel.errors import NotFound, Unavailable
from kestrel.files import loans, objects
from kestrel.files.objects import GRACE_ROUNDS, SIGN_EVERY_ROUNDS, Objects
from kestrel.timeline.files import FileRef

URL = "s3://bucket/history"
DROPPED = FileRef("0/a.parquet", "archive", 1, b"", 1, 0, 1, bucket=URL)


class Bucket:
    def __init__(self):
        self.content, self.deleted = {}, []

    async def get(self, name):
        await asyncio.sleep(0)
        if name not in self.content:
            raise NotFound(name)
        return self.content[name], None

    async def set(self, name, content):
        await asyncio.sleep(0)
        self.content[name] = content

    async def sizes(self, folder):
        return {}

    async def delete(self, names):
        self.deleted += names


@pytest.fixture
def bucket(monkeypatch):
    bucket = Bucket()
    monkeypatch.setattr(objects, "Bucket", lambda url: bucket)
    monkeypatch.setattr(loans, "Bucket", lambda url: bucket)
    monkeypatch.setattr(objects.offloading, "deletable", lambda *_: [DROPPED])
    return bucket


async def nothing(*_):
    pass


def leader():
    partition = SimpleNamespace(number=0, timeline=SimpleNamespace(unheld=[DROPPED]), confirm=nothing, propose=nothing)
    return Objects(partition, URL, nothing, nothing, SimpleNamespace(owned=True, is_refused=False))


async def alarms(each):
    """Plays one round."""
    try:
        await each._delete_dropped()
    except Unavailable as error:
        return "a copy of this cluster" in str(error)
    return False


@pytest.mark.parametrize("head_start", range(SIGN_EVERY_ROUNDS))
@pytest.mark.parametrize("at_once", [True, False])
async def test_neither_deletes_and_both_alarms_stay_however_their_rounds_fall(bucket, at_once, head_start):
    both, seen = [leader(), leader()], []
    for _ in range(head_start):
        await alarms(both[0])
    for number in range(20 * GRACE_ROUNDS):
        if number % (2 * GRACE_ROUNDS + 1) == 0:
            both.reverse()  # One overtakes the other.
        seen.append(await asyncio.gather(*map(alarms, both)) if at_once else [await alarms(each) for each in both])
    assert not bucket.deleted and all(map(all, seen[2 * GRACE_ROUNDS :]))

    alone = [await alarms(both[0]) for _ in range(3 * GRACE_ROUNDS)]
    assert bucket.deleted and not any(alone[GRACE_ROUNDS + SIGN_EVERY_ROUNDS :])


async def test_the_last_leaders_signature_raises_no_alarm(bucket):
    for each in leader(), leader():
        bucket.deleted.clear()
        assert not any([await alarms(each) for _ in range(GRACE_ROUNDS + 1)]) and bucket.deleted
