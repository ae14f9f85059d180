"""The objects under one `s3://BUCKET/PREFIX`. The endpoint and the keys come from the `AWS_*` variables."""

from __future__ import annotations

import asyncio
import os
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from datetime import timedelta
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, TypeVar

from xxhash import xxh3_128

from kestrel.errors import Conflict, Damaged, Invalid, NotFound, Unavailable
from kestrel.limits import MIB
from kestrel.python import Threads
from kestrel.storage.bucket_variables import CHECKED, ENDPOINTS, check_variables
from kestrel.timeline.files import FileRef

if TYPE_CHECKING:
    from obstore import PutResult, WritableFile
    from obstore.store import ClientConfig, S3Config, S3Store

T = TypeVar("T")

PART_BYTES = 16 * MIB
"""S3 takes up to 10,000 parts of at least 5 MiB."""
SILENCE_S = 15
REQUEST_S = 120
_DELETES_AT_ONCE = 8
_RUNTIME_DESCRIPTORS = 16
_NO_SUCH_OBJECT = ("NoSuchKey", "NoSuchVersion")
"""Only these codes are the store's word. A bare 404 may come from a proxy that has lost its way to the store."""
_URL = re.compile(r"s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\w=-][\w.=-]*)*)/?", re.ASCII)
_LONGEST_URL = 500
"""S3's keys have at most 1,024 bytes."""
_KEY_SOURCES = (
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
)


class BucketTrouble(Unavailable):
    """The bucket failed or refused a request. That says nothing about whether an object exists."""


@dataclass
class Traffic:
    """This process's, and its workers'. Retries, and a list's further pages, are not counted."""

    requests: int = 0
    failures: int = 0
    bytes_read: int = 0
    bytes_written: int = 0
    changed: Callable[[], None] = lambda: None
    """Called after each request."""


TRAFFIC = Traffic()


class Listed(NamedTuple):
    size: int
    tag: str
    """Its ETag, which changes with its bytes."""
    written: float
    """In epoch seconds, by the store's clock."""


def bucket_url(text: str) -> str:
    """Checks what a user gave."""
    if len(text) > _LONGEST_URL or not _URL.fullmatch(text):
        shown = re.sub(r"//.*@", "//***@", text)[:200]
        raise Invalid(
            f"{shown!r} is not a bucket's address, which looks like s3://BUCKET/PREFIX. The prefix may hold letters, "
            "digits and . _ - = /; give the server in AWS_ENDPOINT_URL"
        )
    return text.removesuffix("/")


def check_client(url: str) -> None:
    """Raises `Invalid` unless the environment gives a client for the bucket. It sends no request."""
    from obstore.exceptions import BaseError

    check_variables(os.environ)
    try:
        _client(url)
    except BucketTrouble as error:
        raise Invalid(str(error)) from error
    except (BaseError, ValueError) as error:
        suspects = ", ".join(sorted(name for name in os.environ if name.startswith("AWS_") and name not in CHECKED))
        raise Invalid(f"the S3 client refuses one of the variables {suspects}: {_brief(str(error))}") from error


@cache
def _threads() -> Threads:
    """The library's coroutines finish on threads that outlive the interpreter, and can abort a process as it exits."""
    return Threads(32, "bucket")


@cache
def _start_runtime() -> None:
    """If the library can't start its threads it panics, and stays broken. So look first."""
    os.environ.setdefault("TOKIO_WORKER_THREADS", "2")
    from obstore.store import MemoryStore

    with ExitStack() as spare:
        for _ in range(_RUNTIME_DESCRIPTORS):
            spare.callback(os.close, os.open(os.devnull, os.O_RDONLY))
    MemoryStore().put("first", b"")


@cache
def _client(url: str) -> S3Store:
    """Imported late, since most nodes and commands never need it."""
    if os.environ.get("AWS_EC2_METADATA_DISABLED", "").lower() == "true" and not any(map(os.environ.get, _KEY_SOURCES)):
        # The library does not know that variable, and would ask the cloud's metadata service for keys.
        raise BucketTrouble(f"there are no keys for {url}; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
    _start_runtime()
    from obstore.store import S3Store

    name, _, prefix = url.removeprefix("s3://").partition("/")
    endpoint = next(filter(None, map(os.environ.get, ENDPOINTS)), "")
    options: ClientConfig = {
        "allow_http": endpoint.lower().startswith("http://"),
        "read_timeout": timedelta(seconds=SILENCE_S),
        "timeout": timedelta(seconds=REQUEST_S),
    }
    if authority := os.environ.get("AWS_CA_BUNDLE"):
        try:
            options["root_certificate"] = Path(authority).read_bytes()
        except OSError as error:
            raise BucketTrouble(f"AWS_CA_BUNDLE names {authority}, which can't be read: {error.strerror}") from error
    config: S3Config = {"disable_bulk_delete": True}  # Not every store has the bulk request for deleting.
    # `when_required` drops the checksum, so set it for a store that refuses one. It is not the default, since a bucket
    # with Object Lock takes no upload without a checksum. See `journal/bucket.md`.
    if os.environ.get("AWS_REQUEST_CHECKSUM_CALCULATION", "").lower() != "when_required":
        config["checksum_algorithm"] = "SHA256"
    return S3Store(
        name,
        prefix=prefix or None,
        config=config,
        client_options=options,
        retry_config={"max_retries": 5, "retry_timeout": timedelta(seconds=SILENCE_S)},
    )


def _open_writer(client: S3Store, name: str) -> WritableFile:
    """The object appears only if the writer is closed."""
    from obstore import open_writer

    return open_writer(client, name, buffer_size=PART_BYTES, max_concurrency=2)


class Bucket:
    """Every method raises `NotFound` only on the bucket's word that it lacks an object, and else `BucketTrouble`."""

    def __init__(self, url: str) -> None:
        self.url = url

    def read_now(self, ref: FileRef, offset: int, size: int) -> memoryview:
        """`read`, blocking."""
        with self._request(ref.name) as client:
            reply = client.get(ref.name, options={"range": (offset, offset + size)})
            return self._received(ref, reply.meta["size"], size, memoryview(reply.bytes()))

    async def read(self, ref: FileRef, offset: int, size: int) -> memoryview:
        """A range within the file, not verified."""
        return await asyncio.wrap_future(_threads().submit(self.read_now, ref, offset, size))

    async def verify(self, ref: FileRef, pace: Callable[[int], Awaitable[None]] | None = None) -> None:
        """Reads the whole object, and raises `Damaged` unless it is the file."""
        digest = xxh3_128()
        for offset in range(0, ref.size, PART_BYTES):
            size = min(PART_BYTES, ref.size - offset)
            if pace:
                await pace(size)
            digest.update(await self.read(ref, offset, size))
        if digest.digest() != ref.checksum:
            raise Damaged(f"{self.url}/{ref.name} fails its checksum")

    async def put(self, ref: FileRef, chunks: AsyncIterator[bytes]) -> None:
        """Stores the file, and reads it back. If the chunks are not the file, it raises `Damaged` and stores none."""
        digest, part, writer = xxh3_128(), bytearray(), None

        def add(client: S3Store) -> None:
            nonlocal writer
            writer = writer or _open_writer(client, ref.name)
            writer.write(part)

        def finish(client: S3Store) -> None:
            if writer:
                writer.write(part)
                writer.close()
            else:
                client.put(ref.name, part, use_multipart=False)

        async for chunk in chunks:
            if len(part) >= PART_BYTES:
                await self._ask(add)
                part = bytearray()
            digest.update(chunk)
            part += chunk
        if digest.digest() != ref.checksum:
            raise Damaged(f"the copy of {ref.name} that was to be uploaded fails its checksum")
        await self._ask(finish)
        TRAFFIC.bytes_written += ref.size
        try:
            await self.verify(ref)
        except (Damaged, NotFound) as error:
            raise BucketTrouble(f"an upload did not read back as it was sent: {error}") from error

    async def has(self, ref: FileRef) -> bool:
        """Whether there is an object of the file's size. It reads a byte, as an answer to HEAD has no error code."""
        try:
            await self.read(ref, 0, 1)
        except (NotFound, Damaged):
            return False
        return True

    async def tag(self, name: str) -> str:
        """As `listing` gives it."""
        return await self._ask(lambda client: _bare(client.head(name)["e_tag"]))

    async def listing(self, folder: str = "") -> dict[str, Listed]:
        """By name, all the objects in the folder and below it."""

        def listed(client: S3Store) -> dict[str, Listed]:
            return {
                each["path"]: Listed(each["size"], _bare(each["e_tag"]), each["last_modified"].timestamp())
                for page in client.list(folder or None, chunk_size=1000)
                for each in page
            }

        return await self._ask(listed)

    async def sizes(self, folder: str = "") -> dict[str, int]:
        return {name: each.size for name, each in (await self.listing(folder)).items()}

    async def delete(self, names: Sequence[str]) -> None:
        """Names that don't exist are no error."""

        async def delete(name: str) -> None:
            with suppress(NotFound):
                await self._ask(lambda client: client.delete(name), name)

        for start in range(0, len(names), _DELETES_AT_ONCE):
            await asyncio.gather(*map(delete, names[start : start + _DELETES_AT_ONCE]))

    async def get(self, name: str, version: str = "") -> tuple[bytes, str]:
        """A small object, and the tag that `swap` needs."""

        def tagged(client: S3Store) -> tuple[bytes, str]:
            reply = client.get(name, options={"version": version} if version else {})
            if (tag := reply.meta["e_tag"]) is None:
                raise ValueError("it answered without an ETag, as a proxy's own page does")
            return bytes(reply.bytes()), tag

        return await self._ask(tagged, name)

    async def set(self, name: str, content: bytes) -> str:
        """Returns the id of the new version, if the bucket keeps versions."""
        return _version(await self._ask(lambda client: client.put(name, content)))

    async def swap(self, name: str, content: bytes, tag: str | None) -> str:
        """`set`, but raises `Conflict` unless the object still has the tag, or for None, is still absent."""
        return _version(
            await self._ask(lambda client: client.put(name, content, mode={"e_tag": tag} if tag else "create"))
        )

    async def _ask(self, request: Callable[[S3Store], T], name: str = "") -> T:
        def run() -> T:
            with self._request(name) as client:
                return request(client)

        return await asyncio.wrap_future(_threads().submit(run))

    def _received(self, ref: FileRef, whole: int, size: int, data: memoryview) -> memoryview:
        TRAFFIC.bytes_read += len(data)
        if whole != ref.size:
            raise Damaged(f"{self.url}/{ref.name} has {whole:,} bytes instead of {ref.size:,}")
        if len(data) != size:
            raise BucketTrouble(f"{self.url} cut a reply short")
        return data

    @contextmanager
    def _request(self, name: str = "") -> Iterator[S3Store]:
        from obstore import exceptions

        TRAFFIC.requests += 1
        try:
            yield _client(self.url)
        except (exceptions.PreconditionError, exceptions.AlreadyExistsError) as error:
            raise Conflict(f"somebody else has just written to {self.url}") from error
        except (exceptions.BaseError, OSError, ValueError) as error:
            code = _element("Code", str(error))
            if name and isinstance(error, FileNotFoundError) and code in _NO_SUCH_OBJECT:
                raise NotFound(f"{self.url} has no object {name}") from error
            if name and code == "InvalidRange":
                raise Damaged(f"{self.url}/{name} is shorter than it should be") from error
            TRAFFIC.failures += 1
            raise BucketTrouble(f"the bucket {self.url} failed: {_brief(str(error))}") from error
        except BaseException as error:
            # A panic is no `Exception`, so it would end the node. Its class can't be imported.
            if type(error).__name__ != "PanicException":
                raise
            TRAFFIC.failures += 1
            raise BucketTrouble(
                f"the client of {self.url} can't make a request ({_brief(str(error))}); "
                "check the AWS_* variables, and the files that they name"
            ) from None
        finally:
            TRAFFIC.changed()


def _bare(tag: str | None) -> str:
    return (tag or "").strip('"')


def _version(result: PutResult) -> str:
    """A bucket whose versioning is suspended calls each version "null"."""
    return "" if result["version"] == "null" else result["version"] or ""


def _element(name: str, error: str) -> str:
    """From the store's XML, which the library quotes in its error."""
    found = re.search(f"<{name}>([^<]*)</{name}>", error)
    return found[1] if found else ""


def _brief(error: str) -> str:
    """Without the parts that differ for each request, so that status shows one problem and not many."""
    if code := _element("Code", error):
        return f"it answered {code}: {' '.join(_element('Message', error).split())[:200]}".removesuffix(": ")
    if refusal := re.search(r"InvalidCertificate\(\s*(\w+)", error):
        return (
            f"its certificate was refused ({refusal[1]}). It must name the endpoint's host; "
            "if a private authority signed it, name that authority's PEM file in AWS_CA_BUNDLE"
        )
    summary = error.partition("\n")[0]
    return re.sub(r"^.*?Error performing \w+ http.*? - ", "", summary)[:200]
