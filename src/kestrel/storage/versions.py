"""Finds out whether a versioned bucket ever lets go of what was deleted from it.

Deleting only hides an object there, so users' addresses outlive retention unless a lifecycle rule expires old versions.
The keys can't read the bucket's rules. So this overwrites an object of its own, and watches for the old version to go.
"""

import msgspec
from msgspec import Struct

from kestrel.errors import NotFound
from kestrel.storage.bucket import Bucket, BucketTrouble
from kestrel.times import now_ms

OVERDUE_DAYS = 35
"""Longer than the usual rule of 30 days takes to act."""
WHAT = "keeps old versions, so deleted records stay in it, with users' addresses"
CURE = (
    "Add a lifecycle rule that expires noncurrent versions within 30 days, and let the keys s3:GetObjectVersion. "
    "This ends once the bucket has expired a version."
)
_DAY_MS = 86_400_000


class _Probe(Struct, frozen=True):
    version: str
    hidden_at: int
    follows_expired: bool
    """The bucket expired the probe before this one, so it has a rule."""


async def days_kept(bucket: Bucket, name: str) -> int | None:
    """For how long the bucket has kept an old version of the object `name`. None if it expires them in time."""
    try:
        probe = msgspec.json.decode((await bucket.get(name))[0], type=_Probe)
    except (NotFound, msgspec.DecodeError):
        probe = await _plant(bucket, name, follows_expired=False)
    else:
        if await _is_gone(bucket, name, probe.version):
            probe = await _plant(bucket, name, follows_expired=True)
    days = max(0, now_ms() - probe.hidden_at) // _DAY_MS
    return None if probe.follows_expired and days < OVERDUE_DAYS else days


async def _is_gone(bucket: Bucket, name: str, version: str) -> bool:
    try:
        await bucket.get(name, version)
    except NotFound:
        return True
    except BucketTrouble:
        pass  # The keys may not be allowed to read old versions.
    return False


async def _plant(bucket: Bucket, name: str, follows_expired: bool) -> _Probe:
    probe = _Probe(await bucket.set(name, b"probe"), now_ms(), follows_expired)
    await bucket.set(name, msgspec.json.encode(probe))
    return probe
