"""A cluster's journal: what its operators have ordered and billed, as objects in its bucket. See `docs/backup.md`.

An object's name holds its digest or version, so none is ever overwritten, even by a leader that has been deposed.
"""

import asyncio
from collections.abc import Collection
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from kestrel.billing.decisions import Digests, digest_of
from kestrel.counting.epoch import StoredList
from kestrel.errors import Damaged, NotFound, Unavailable
from kestrel.meta import codec
from kestrel.storage.bucket import Bucket
from kestrel.timeline.files import FileRef
from kestrel.timeline.lists import file_of

REQUESTS_AT_ONCE = 8
RETIRED = "retired"
"""A key beside those of the metadata store. Its document has the fingerprints of the retired secrets."""
_DOCUMENTS, _LISTS = "metadata/", "lists/"


class Contents(Struct, frozen=True):
    """Lists one advertiser's books at one version. It is written after the entries that it names."""

    advertiser: str
    entries: Digests
    format: Literal[1] = 1


def document_name(key: str, value: bytes) -> str:
    return f"{_DOCUMENTS}{key}.{xxh3_128_hexdigest(value)}"


def key_in(name: str) -> str:
    return name.removeprefix(_DOCUMENTS).rpartition(".")[0]


def list_object(stored: StoredList) -> FileRef:
    """One object serves all partitions."""
    return replace(file_of(stored), name=_LISTS + stored.name.partition("/")[2])


def account_of(advertiser: str) -> str:
    """An advertiser's name may hold any text, and an object's may not."""
    return digest_of(advertiser.encode())


class Journal:
    def __init__(self, archive: str, cluster: str) -> None:
        self.bucket = Bucket(f"{archive}/{cluster}/orders")

    async def documents(self) -> set[str]:
        return {*await self.bucket.listing(_DOCUMENTS)}

    async def lists(self) -> set[str]:
        return {*await self.bucket.listing(_LISTS)}

    async def read_document(self, name: str) -> bytes:
        try:
            return codec.unwrap((await self.bucket.get(name))[0], f"{self.bucket.url}/{name}")
        except NotFound as error:
            raise Unavailable(f"{error}, since the cluster has just replaced it; try again") from error

    async def versions(self, partition: int) -> dict[str, list[int]]:
        """By account, those of its `Contents`, in order."""
        found: dict[str, list[int]] = {}
        for name in sorted(await self.bucket.listing(f"books/{partition}/contents")):
            account, _, version = name.rpartition("/")[2].partition(".")
            found.setdefault(account, []).append(int(version))
        return found

    async def read_contents(self, partition: int, account: str, version: int) -> Contents:
        name = _contents_name(partition, account, version)
        return codec.decode((await self.bucket.get(name))[0], Contents, f"{self.bucket.url}/{name}")

    async def read_latest(self, partition: int, account: str, version: int) -> Contents:
        """That version, or a later one. The cluster may still be running, as in a drill, and replace it."""
        while True:
            try:
                return await self.read_contents(partition, account, version)
            except NotFound:
                if (latest := max((await self.versions(partition)).get(account, [0]))) <= version:
                    raise
                version = latest

    async def write_contents(self, partition: int, contents: Contents, version: int, outdated: Collection[int]) -> None:
        account = account_of(contents.advertiser)
        await self.bucket.set(_contents_name(partition, account, version), codec.encode(contents))
        await self.bucket.delete([_contents_name(partition, account, each) for each in outdated])

    async def read_entry(self, partition: int, digest: str) -> bytes:
        value, _ = await self.bucket.get(name := _entry_name(partition, digest))
        if await asyncio.to_thread(digest_of, value) != digest:
            raise Damaged(f"{self.bucket.url}/{name} fails its checksum")
        return value

    async def write_entry(self, partition: int, digest: str, value: bytes) -> None:
        await self.bucket.set(_entry_name(partition, digest), value)


def _contents_name(partition: int, account: str, version: int) -> str:
    return f"books/{partition}/contents/{account}.{version:016}"


def _entry_name(partition: int, digest: str) -> str:
    return f"books/{partition}/entries/{digest}"
