"""A cluster's journal: what its operators have ordered and billed, as objects in its bucket. See `docs/backup.md`.

An object's name holds its digest or version, so none is ever overwritten, even by a leader that has been deposed.
A folder's *head* is an object that sorts last in it, and so shows that a listing is whole, and the store's own.
"""

import asyncio
import re
from collections.abc import Collection
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from kestrel.billing.decisions import Digests, digest_of
from kestrel.counting.epoch import StoredList
from kestrel.errors import Damaged, NotFound, Unavailable
from kestrel.meta import codec
from kestrel.storage.bucket import Bucket, BucketTrouble, Listed
from kestrel.timeline.files import FileRef
from kestrel.timeline.lists import file_of

REQUESTS_AT_ONCE = 8
RETIRED = "retired"
"""A key beside those of the metadata store. Its document has the fingerprints of the retired secrets."""
DOCUMENTS, _LISTS, _ABANDONED = "metadata/", "lists/", "abandoned/"
_HEAD, _HEAD_CONTENT = "zz-head", codec.wrap(b"Kestrel's journal")
# Tools leave other objects too, such as an empty one for each folder.
_DOCUMENT = re.compile(rf"{DOCUMENTS}.+\.[0-9a-f]{{32}}")
_CONTENTS = re.compile(r"books/[0-9]+/contents/([0-9a-f]{32})\.([0-9]{16})")
_ENTRY = re.compile(r"books/[0-9]+/entries/([0-9a-f]{32})")


class Contents(Struct, frozen=True):
    """Lists one advertiser's books at one version. It is written after the entries that it names."""

    advertiser: str
    entries: Digests
    format: Literal[1] = 1


class ListedBooks(NamedTuple):
    versions: dict[str, list[int]]
    """By account, those of its `Contents`, in order."""
    entries: set[str]
    """Their digests."""


def books_folder(partition: int) -> str:
    return f"books/{partition}/"


def document_name(key: str, value: bytes) -> str:
    return f"{DOCUMENTS}{key}.{xxh3_128_hexdigest(value)}"


def key_in(name: str) -> str:
    return name.removeprefix(DOCUMENTS).rpartition(".")[0]


def list_object(stored: StoredList) -> FileRef:
    """One object serves all partitions."""
    return replace(file_of(stored), name=_LISTS + stored.name.partition("/")[2])


def account_of(advertiser: str) -> str:
    """An advertiser's name may hold any text, and an object's may not."""
    return digest_of(advertiser.encode())


class Journal:
    def __init__(self, archive: str, cluster: str) -> None:
        self.bucket = Bucket(f"{archive}/{cluster}/orders")

    async def has_head(self, folder: str) -> bool:
        """False only on the store's own word."""
        try:
            content, _ = await self.bucket.get(folder + _HEAD)
        except NotFound:
            return False
        if content != _HEAD_CONTENT:
            raise BucketTrouble(
                f"{self.bucket.url}/{folder}{_HEAD} is damaged, or a proxy answers; if this lasts, delete it"
            )
        return True

    async def ensure_head(self, folder: str) -> None:
        if not await self.has_head(folder):
            await self.bucket.set(folder + _HEAD, _HEAD_CONTENT)

    async def _listing(self, folder: str) -> dict[str, Listed]:
        """The client takes a proxy's own page for the last page of a listing, with no objects on it."""
        if folder + _HEAD in (first := await self.bucket.listing(folder)):
            return first
        has_head, second = await self.has_head(folder), await self.bucket.listing(folder)
        if folder + _HEAD in second:
            return second
        if has_head:
            raise BucketTrouble(f"the listing of {self.bucket.url}/{folder} is incomplete, as when a proxy answers")
        return first | second  # There is no journal, or release 0.7.0 wrote it. The store has answered between the two.

    async def documents(self) -> dict[str, Listed]:
        return {name: each for name, each in (await self._listing(DOCUMENTS)).items() if _DOCUMENT.fullmatch(name)}

    async def lists(self) -> set[str]:
        """Some may be missing from it. For a sure answer, read the object."""
        return {name for name, each in (await self.bucket.listing(_LISTS)).items() if each.size}

    async def read_document(self, name: str) -> bytes:
        try:
            return codec.unwrap((await self.bucket.get(name))[0], f"{self.bucket.url}/{name}")
        except NotFound as error:
            raise Unavailable(f"{error}, since the cluster has just replaced it; try again") from error

    async def books(self, partition: int) -> ListedBooks:
        return await asyncio.to_thread(_books_in, await self._listing(books_folder(partition)))

    async def read_contents(self, partition: int, account: str, version: int) -> Contents:
        name = _contents_name(partition, account, version)
        return codec.decode((await self.bucket.get(name))[0], Contents, f"{self.bucket.url}/{name}")

    async def read_latest(self, partition: int, account: str, version: int) -> Contents:
        """That version, or a later one. The cluster may still be running, as in a drill, and replace it."""
        while True:
            try:
                return await self.read_contents(partition, account, version)
            except NotFound:
                if (latest := max((await self.books(partition)).versions.get(account, [0]))) <= version:
                    raise
                version = latest

    async def write_contents(self, partition: int, contents: Contents, version: int) -> None:
        await self.bucket.set(
            _contents_name(partition, account_of(contents.advertiser), version), codec.encode(contents)
        )

    async def delete_contents(self, partition: int, account: str, versions: Collection[int]) -> None:
        await self.bucket.delete([_contents_name(partition, account, each) for each in versions])

    async def set_aside(self, partition: int, account: str, versions: Collection[int]) -> None:
        """Those contents may be the last trace of an invoice."""
        for name in (_contents_name(partition, account, each) for each in versions):
            await self.bucket.set(_ABANDONED + name, (await self.bucket.get(name))[0])
        await self.delete_contents(partition, account, versions)

    async def read_entry(self, partition: int, digest: str) -> bytes:
        value, _ = await self.bucket.get(name := _entry_name(partition, digest))
        if await asyncio.to_thread(digest_of, value) != digest:
            raise Damaged(f"{self.bucket.url}/{name} fails its checksum")
        return value

    async def write_entry(self, partition: int, digest: str, value: bytes) -> None:
        await self.bucket.set(_entry_name(partition, digest), value)


def _books_in(names: Collection[str]) -> ListedBooks:
    found = ListedBooks({}, set())
    for name in sorted(names):
        if entry := _ENTRY.fullmatch(name):
            found.entries.add(entry[1])
        elif contents := _CONTENTS.fullmatch(name):
            found.versions.setdefault(contents[1], []).append(int(contents[2]))
    return found


def _contents_name(partition: int, account: str, version: int) -> str:
    return f"books/{partition}/contents/{account}.{version:016}"


def _entry_name(partition: int, digest: str) -> str:
    return f"books/{partition}/entries/{digest}"
