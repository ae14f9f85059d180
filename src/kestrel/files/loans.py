"""A copy of a cluster that still needs its original's objects says so in the original's bucket, in a way that lasts
while it is stopped. The mark's name has the newest version that it needs, so one that is left behind runs out too."""

import re
import secrets
from collections.abc import Collection, Sequence

from kestrel.storage.bucket import Bucket
from kestrel.timeline.files import FileRef

_MARK = re.compile(r"borrowed/\d+/(\d{1,19})-\w+")


class Loans:
    """It lasts while this node leads the partition."""

    def __init__(self, partition: int) -> None:
        self._folder = f"borrowed/{partition}"
        self._marks: dict[str, str] = {}
        """This leader's, by bucket."""

    def lacks(self, url: str) -> bool:
        return url not in self._marks

    async def take(self, url: str, refs: Sequence[FileRef]) -> None:
        name = f"{self._folder}/{max((ref.version for ref in refs), default=0)}-{secrets.token_hex(8)}"
        await Bucket(url).set(name, b"")
        self._marks[url] = name

    async def end_all_but(self, urls: Collection[str]) -> None:
        for url in self._marks.keys() - urls:
            await Bucket(url).delete([self._marks.pop(url)])

    async def newest_in(self, url: str) -> int:
        """The newest version that any copy needs."""
        marks = filter(None, map(_MARK.fullmatch, await Bucket(url).sizes(self._folder)))
        return max((int(mark[1]) for mark in marks), default=0)
