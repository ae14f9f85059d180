"""A leader has a node that holds a file put it into the bucket, so that the bytes cross the network only once."""

from __future__ import annotations

from collections import Counter
from collections.abc import AsyncIterator, Sequence

from msgspec import Struct

from kestrel.errors import Damaged, KestrelError, NotFound, Unavailable
from kestrel.files.holdings import Holdings
from kestrel.files.transfer import Transfers, Urgency
from kestrel.limits import MIB
from kestrel.net.rpc import Network
from kestrel.storage.bucket import REQUEST_S, Bucket, BucketTrouble
from kestrel.storage.copies import CHUNK_BYTES, Copies
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

_SLOWEST_BYTES_PER_S = MIB // 2


@topic(0x4C1C76BB)
class PutObject(Struct, frozen=True):
    """Answered with the bucket's trouble, or with "" once the object has been read back."""

    ref: FileRef
    url: str


class Uploads:
    def __init__(self, network: Network, copies: Copies, transfers: Transfers, holdings: Holdings) -> None:
        self._network, self._copies, self._transfers, self._holdings = network, copies, transfers, holdings
        self._busy: Counter[str] = Counter()
        network.handle(PutObject, self._put)

    async def upload(self, ref: FileRef, url: str, nodes: Sequence[str]) -> None:
        """Returns once the object is the file. It asks the nodes in turn for their copies, the least busy first.

        A stripe's files are left to other nodes than this one, which leads their home.
        """
        trouble, own = "", self._network.name
        for name in sorted(nodes, key=lambda name: (bool(ref.share) and name == own, self._busy[name], name != own)):
            self._busy[name] += 1
            try:
                timeout = REQUEST_S / 2 + ref.size / _SLOWEST_BYTES_PER_S
                trouble = await self._network.call(name, PutObject(ref, url), str, timeout)
            except KestrelError:
                continue
            finally:
                self._busy[name] -= 1
            if not trouble:
                return
        if trouble:
            raise BucketTrouble(trouble)
        # A log that has gone back may have forgotten an upload, after which the copies were deleted.
        try:
            await Bucket(url).verify(ref)
        except (NotFound, Damaged):
            raise Unavailable(f"no node that answers has a sound copy of {ref.name}") from None

    async def _put(self, request: PutObject) -> str:
        ref = request.ref

        async def chunks() -> AsyncIterator[bytes]:
            for offset in range(0, ref.size, CHUNK_BYTES):
                chunk = await self._copies.read(ref, offset)
                await self._transfers.pace(Urgency.REPAIR, len(chunk))
                yield chunk

        if not await self._copies.run(self._copies.claim, ref.name):
            raise NotFound(f"{ref.name} is not on that node")
        try:
            await Bucket(request.url).put(ref, chunks())
        except BucketTrouble as error:
            return str(error)
        except Damaged:
            await self._holdings.check(ref)
            raise
        return ""
