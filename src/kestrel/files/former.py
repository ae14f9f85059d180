"""Applies retention to the bucket that a cluster has moved from, where its objects still hold users' addresses.

A clone of the machines that is given another `--archive` looks exactly like a cluster that has moved, and its original
needs those objects. So this runs only if the operator has said `--moved-from`.
"""

import logging

from kestrel.files import objects
from kestrel.files.objects import Claim, Led
from kestrel.files.strays import Strays
from kestrel.storage.bucket import Bucket

log = logging.getLogger(__name__)


async def expire_former(partition: Led, url: str, ownership: Claim) -> None:
    """Runs while this node leads the partition. `ownership` stops a copy of the folders that has inherited the flag."""
    bucket = Bucket(url)
    strays = Strays(bucket, partition.number, with_dropped=True)

    async def delete_expired() -> None:
        await ownership.review()
        await strays.find(partition.timeline)
        if expired := strays.expired(partition.timeline)[: objects.DELETES_IN_ROUND]:
            await bucket.delete(expired)
            strays.forget(expired)
            log.info("partition %d: deleted %d expired objects in %s", partition.number, len(expired), url)

    await objects.repeat(partition, "deleting from the --moved-from bucket", delete_expired)
