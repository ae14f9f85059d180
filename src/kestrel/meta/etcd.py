"""The metadata store of a cluster that spans machines: etcd 3.4 or newer, through its JSON gateway."""

import asyncio
import contextlib
import random
import re
import socket
import ssl
from collections.abc import AsyncGenerator, Callable, Collection, Mapping, Sequence
from email.utils import parsedate_to_datetime
from typing import Any
from urllib.parse import unquote

import aiohttp
import msgspec
from aiohttp.abc import AbstractResolver, ResolveResult
from msgspec import Struct, field

from kestrel.errors import Unavailable, Unconfirmed
from kestrel.hosts import look_up
from kestrel.meta.store import Attempt, Changes, Item, MetaStore, Quorum, T, end_of

_FIRST_TIMEOUT_S = 0.75
_LONGEST_TIMEOUT_S = 6.0
_LONGEST_PAUSE_S = 5.0
_CONNECTIONS = 8
_QUICK_S = 0.1
_HURRY_S = 0.2
_HURRIED_ATTEMPTS, _NEXT_ATTEMPT_S = 30, 0.07
"""A write that a member passes to a dead leader is lost in silence, so only a later attempt can succeed."""
_MEMBER_TIMEOUT_S = 3.0
_NO_GATEWAY = (
    "it has no JSON gateway under /v3. Use the client URL of etcd 3.4 or newer, and if etcd reads a --config-file, "
    "add `enable-grpc-gateway: true` to that"
)
# A member without a leader then refuses requests and ends its watches, instead of falling silent.
_NEEDS_LEADER = {"Grpc-Metadata-Hasleader": "true"}
_NEEDS_LOGIN = re.compile("invalid auth token|user name is empty|revision of auth store is old")
_MOST_NAMESPACES = 1000
_PAGE_BYTES, _FIRST_PAGE_KEYS, _MOST_PAGE_KEYS = 1 << 20, 256, 8192
"""etcd limits a read only by its number of keys. So each page's limit follows the size of the one before."""
_TOO_LARGE = "received message larger than max"
"""Before 3.4.17, etcd's JSON gateway passes no reply of over 4 MiB."""


class _Header(Struct):
    revision: int = 0
    member_id: int = 0


class _Member(Struct):
    id: int = field(name="ID")
    name: str = ""
    """Empty from when it is added until it first starts."""
    urls: list[str] = field(name="clientURLs", default_factory=list)
    learner: bool = field(name="isLearner", default=False)


class _Pair(Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""


class _Event(Struct):
    kv: _Pair


class _Range(Struct):
    kvs: list[_Pair] = []


class _Outcome(Struct):
    response_range: _Range = field(default_factory=_Range)


class _Reply(Struct):
    """The fields used from the replies. The gateway leaves out those that are zero."""

    header: _Header = field(default_factory=_Header)
    kvs: list[_Pair] = []
    more: bool = False
    succeeded: bool = False
    responses: list[_Outcome] = []
    events: list[_Event] = []
    fragment: bool = False
    canceled: bool = False
    token: str = ""
    members: list[_Member] = []


class _StreamLine(Struct):
    result: _Reply | None = None
    error: Any = None


class _Refused(Exception):
    """A member answered with an error."""


class _TooLarge(Unavailable):
    """No member would answer otherwise."""


_FAILURES = (aiohttp.ClientError, OSError, msgspec.DecodeError, _Refused)
_TLS_CONTEXT = re.compile(r" ssl:<[^>]*>")
"""aiohttp's message for a failed connection shows the context's address in memory."""


def _login_in(endpoint: str) -> dict[str, str] | None:
    name, _, password = endpoint.partition("//")[2].rpartition("@")[0].partition(":")
    return {"name": unquote(name), "password": unquote(password)} if name else None


class _Resolver(AbstractResolver):
    async def resolve(self, host: str, port: int = 0, family: int = 0) -> list[ResolveResult]:
        return [
            ResolveResult(hostname=host, host=at[0], port=port, family=found, proto=proto, flags=socket.AI_NUMERICHOST)
            for found, _, proto, _, at in await look_up(host, port)
        ]

    async def close(self) -> None:
        pass


class EtcdStore(MetaStore):
    """Uses one member at a time, starting at a random one, and moves to the next when it fails or is slow."""

    def __init__(
        self, endpoints: Sequence[str], tls: Callable[[], ssl.SSLContext] | None = None, namespace: str = "kestrel"
    ) -> None:
        self._endpoints = [re.sub("//.*@", "//", endpoint).rstrip("/") for endpoint in endpoints]
        self._login = next(filter(None, map(_login_in, endpoints)), None)
        self._token: str | None = None
        """None until a login. Empty if etcd wants none."""
        self._logging_in = asyncio.Lock()
        self._tls = tls
        self._root = f"/{namespace}/"
        self._current = random.randrange(len(self._endpoints))
        self._quick_at = [float("-inf")] * len(self._endpoints)
        """When each member last answered quickly."""
        self._timeout_s = _FIRST_TIMEOUT_S
        self._failed_in_a_row = 0
        self._last_failure = ""
        self._session: aiohttp.ClientSession | None = None

    async def get(self, key: str) -> Item | None:
        reply, _ = await self._request("kv/range", {"key": self._key(key)})
        return next(iter(self._items(reply.kvs)), None)

    async def snapshot(self, prefix: str) -> Changes:
        """In pages, which are all read at the revision of the first."""
        scan, items, revision, limit = self._range(prefix), list[Item](), 0, _FIRST_PAGE_KEYS
        while True:
            try:
                page, _ = await self._request("kv/range", scan | {"limit": limit, "revision": revision})
            except _TooLarge:
                if limit == 1:
                    raise
                limit = max(1, limit // 8)
                continue
            items += self._items(page.kvs)
            revision = revision or page.header.revision
            if not page.more:
                return Changes(items, revision, complete=True)
            scan["key"], size = page.kvs[-1].key + b"\0", sum(len(pair.key) + len(pair.value) for pair in page.kvs)
            limit = max(1, min(limit * _PAGE_BYTES // size, 4 * limit, _MOST_PAGE_KEYS))

    async def commit(self, expect: Mapping[str, int], values: Mapping[str, bytes]) -> int:
        reply = await self._transact(expect, values)
        return reply.header.revision if reply.succeeded else 0

    async def commit_and_get(
        self, expect: Mapping[str, int], values: Mapping[str, bytes], key: str
    ) -> tuple[int, Item | None]:
        reply = await self._transact(expect, values, {"request_range": {"key": self._key(key)}})
        if not reply.succeeded:
            return 0, None
        return reply.header.revision, next(iter(self._items(reply.responses[-1].response_range.kvs)), None)

    async def _transact(self, expect: Mapping[str, int], values: Mapping[str, bytes], *reads: object) -> _Reply:
        compare = [{"key": self._key(key), "target": "MOD", "mod_revision": at} for key, at in expect.items()]
        success = [
            {"request_put": {"key": self._key(key), "value": value}}
            if value
            else {"request_delete_range": {"key": self._key(key)}}
            for key, value in values.items()
        ]
        reply, repeated = await self._request("kv/txn", {"compare": compare, "success": [*success, *reads]})
        if repeated and not reply.succeeded:
            raise Unconfirmed("etcd did not answer a write in time, and it may have taken effect; try again")
        return reply

    async def hurry(self, attempt: Attempt[T]) -> T:
        """The failure that causes a takeover may have hit a member too, so it asks the next one without a time-out."""
        attempts: list[asyncio.Task[T]] = []
        try:
            while True:
                attempts.append(asyncio.create_task(attempt()))
                last = len(attempts) == _HURRIED_ATTEMPTS
                with contextlib.suppress(TimeoutError):
                    for ended in asyncio.as_completed(attempts, timeout=None if last else _NEXT_ATTEMPT_S):
                        with contextlib.suppress(Unavailable):
                            return await ended
                    return await attempts[-1]
                self._current = (self._current + 1) % len(self._endpoints)
        finally:
            for task in attempts:
                task.cancel()
                task.add_done_callback(lambda ended: ended.cancelled() or ended.exception())

    async def watch(self, prefix: str) -> AsyncGenerator[Changes, None]:
        revision = newest = 0
        pause_s = 0.0
        while True:
            try:
                if not revision or await self._went_back(prefix, newest, revision):
                    changes = await self.snapshot(prefix)
                    revision, newest = changes.revision, max((item.revision for item in changes.items), default=0)
                    yield changes
                member = self._current
                async with contextlib.aclosing(self._follow(member, prefix, revision)) as stream:
                    async for changes in stream:
                        revision, pause_s = changes.revision, 0.0
                        if changes.items:
                            newest = revision
                            yield changes
                revision = 0
            except Unavailable:
                pass
            except _FAILURES as error:
                self._give_up_on(member, error)
            # Thousands of watchers lose a member at the same moment; they must not all return at the same moment.
            pause_s = min(max(_LONGEST_PAUSE_S, self.patience_s), 2 * pause_s + self.patience_s / 10)
            await asyncio.sleep(random.uniform(0, pause_s))

    async def check_quorum(self) -> Quorum:
        """A member that none of the given URLs leads to, as behind a load balancer, is asked at its own address."""
        listed, _ = await self._request("cluster/member/list", {})
        voters = [member for member in listed.members if not member.learner]
        given = await self._identify(self._endpoints)
        advertised = {url for member in voters if member.id not in given.values() for url in member.urls}
        answering = {*given.values(), *(await self._identify(advertised - given.keys())).values()}
        silent = [member for member in voters if member.id not in answering]
        failures = [
            f"etcd member {member.name} ({member.id:x}) does not answer at {', '.join(member.urls)}"
            if member.name
            else f"etcd member {member.id:x} was added and has not started"
            for member in silent
        ]
        unusable = [url for url, member_id in given.items() if member_id is None]
        if len(unusable) > len(silent):
            failures += [
                f"no etcd member answers at {url}" for url in unusable if not any(url in each.urls for each in silent)
            ]
        majority_left = len(voters) - len(silent) - 1 > len(voters) // 2
        return Quorum(tuple(failures), majority_left and (not unusable or len(given) - len(unusable) > 1))

    async def read_clock(self) -> int | None:
        async def ask(url: str) -> int | None:
            with contextlib.suppress(*_FAILURES, ValueError):
                async with asyncio.timeout(_MEMBER_TIMEOUT_S):
                    async with await self._open(url, "kv/range", {"key": self._key("")}) as response:
                        return int(parsedate_to_datetime(response.headers.get("Date", "")).timestamp()) * 1000
            return None

        shown = sorted(filter(None, await asyncio.gather(*map(ask, self._endpoints))))
        return next(iter(shown[len(self._endpoints) // 2 :]), None)

    async def namespaces(self) -> tuple[str, ...]:
        """It reads one key of each, and skips the rest."""
        names, start = [], b"/"
        for _turn in range(_MOST_NAMESPACES):
            reply, _ = await self._request("kv/range", {"key": start, "range_end": b"0", "limit": 1, "keys_only": True})
            if not reply.kvs:
                break
            name, slash, _rest = reply.kvs[0].key[1:].partition(b"/")
            names += [name.decode(errors="replace")] * bool(slash)
            start = b"/" + name + (b"0" if slash else b"\0")
        return tuple(names)

    async def _identify(self, urls: Collection[str]) -> dict[str, int | None]:
        """The id of the member at each URL. Only one that has a leader and has caught up answers such a read."""

        async def identify(url: str) -> int | None:
            with contextlib.suppress(*_FAILURES):
                async with asyncio.timeout(_MEMBER_TIMEOUT_S):
                    return (await self._call(url, "kv/range", {"key": self._key("")})).header.member_id
            return None

        return dict(zip(urls, await asyncio.gather(*map(identify, urls)), strict=True))

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    async def _follow(self, member: int, prefix: str, revision: int) -> AsyncGenerator[Changes, None]:
        """Changes after `revision`, and empty ones as signs of life. Ends if they have been compacted away."""
        request = {"create_request": {**self._range(prefix), "start_revision": revision + 1, "fragment": True}}
        async with asyncio.timeout(self._timeout_s):
            response = await self._open(self._endpoints[member], "watch", request)
        async with response:
            unfinished, pairs = b"", list[_Pair]()
            owed = revision
            while True:
                try:
                    async with asyncio.timeout(self.patience_s * random.uniform(0.75, 1.25)):
                        data = await response.content.readany()
                except TimeoutError:
                    if owed > revision:
                        raise _Refused("its watch has stalled") from None
                    owed = await self._newest(member, prefix, revision)
                    yield Changes([], revision)
                    continue
                if not data:
                    raise _Refused("it ended the watch")
                *lines, unfinished = (unfinished + data).split(b"\n")
                for line in filter(None, lines):
                    message = msgspec.json.decode(line, type=_StreamLine, strict=False)
                    if message.result is None:
                        raise _Refused(str(message.error))
                    if message.result.canceled:
                        return
                    self.problem, self._failed_in_a_row = "", 0
                    pairs += (event.kv for event in message.result.events)
                    if message.result.fragment:  # It may end in the middle of a revision.
                        continue
                    items, pairs = self._items(pairs), []
                    revision = max((item.revision for item in items), default=revision)
                    yield Changes(items, revision)

    async def _went_back(self, prefix: str, newest: int, revision: int) -> bool:
        """Whether etcd was restored to before `revision`, where the watch stands. Its last change was at `newest`.

        etcd accepts a watch from a revision that it has not reached, which then misses all changes up to there.
        """
        scan = {**self._range(prefix), "keys_only": True, "min_mod_revision": newest + 1, "max_mod_revision": revision}
        reply, _ = await self._request("kv/range", scan)
        return reply.header.revision < revision or bool(reply.kvs)

    async def _newest(self, member: int, prefix: str, after: int) -> int:
        """A paused member keeps its connections open, so silence proves nothing: ask it what is new.

        Only this member's state matters, and a read that involves no other member costs etcd about half as much.
        """
        scan = {**self._range(prefix), "keys_only": True, "min_mod_revision": after + 1, "serializable": True}
        reply = await self._ask(member, "kv/range", scan)
        return max((pair.mod_revision for pair in reply.kvs), default=after)

    async def _request(self, path: str, body: object) -> tuple[_Reply, bool]:
        """Tries each member. Also returns whether an earlier attempt may have arrived."""
        repeated, silent, token = False, False, self._token
        for _ in self._endpoints:
            member, started = self._current, asyncio.get_running_loop().time()
            try:
                return await self._ask(member, path, body), repeated
            except _FAILURES as error:
                repeated |= not isinstance(error, aiohttp.ClientConnectorError)
                silent |= isinstance(error, TimeoutError)
                self._give_up_on(member, error)
                # A request that was lost in an election says nothing against a member that has answered since.
                if isinstance(error, TimeoutError) and self._quick_at[member] > started + _HURRY_S:
                    self._current = member
        if silent and self._token == token:
            # etcd holds a request until its log reaches the index in the token, and a restore begins that log anew.
            self._token = None
        self.problem = self._last_failure
        raise Unavailable(self.problem)

    async def _ask(self, member: int, path: str, body: object) -> _Reply:
        started = asyncio.get_running_loop().time()
        async with asyncio.timeout(self._timeout_s):
            reply = await self._call(self._endpoints[member], path, body)
        took_s = asyncio.get_running_loop().time() - started
        if took_s < _QUICK_S:
            self._current, self._quick_at[member] = member, started + took_s
        self._timeout_s = min(_LONGEST_TIMEOUT_S, max(_FIRST_TIMEOUT_S, 4 * took_s, self._timeout_s / 2))
        self.problem, self._failed_in_a_row = "", 0
        return reply

    async def _call(self, endpoint: str, path: str, body: object) -> _Reply:
        async with await self._open(endpoint, path, body) as response:
            return msgspec.json.decode(await response.read(), type=_Reply, strict=False)

    async def _open(self, endpoint: str, path: str, body: object) -> aiohttp.ClientResponse:
        """A token ends after some idle minutes, or when a member restarts or the roles change."""
        token = await self._log_in(endpoint)
        try:
            return await self._post(endpoint, path, body, token)
        except _Refused as error:
            if not (self._login and _NEEDS_LOGIN.search(str(error))):
                raise
        if self._token == token:
            self._token = None
        return await self._post(endpoint, path, body, await self._log_in(endpoint))

    async def _log_in(self, endpoint: str) -> str:
        if self._login and self._token is None:
            async with self._logging_in:
                if self._token is None:
                    try:
                        async with await self._post(endpoint, "auth/authenticate", self._login, "") as response:
                            self._token = msgspec.json.decode(await response.read(), type=_Reply, strict=False).token
                    except _Refused as error:
                        if "authentication is not enabled" not in str(error):
                            raise
                        self._token = ""
        return self._token or ""

    async def _post(self, endpoint: str, path: str, body: object, token: str) -> aiohttp.ClientResponse:
        if self._session is None:
            connector = aiohttp.TCPConnector(limit_per_host=_CONNECTIONS, keepalive_timeout=60, resolver=_Resolver())
            self._session = aiohttp.ClientSession(
                connector=connector, headers=_NEEDS_LEADER, timeout=aiohttp.ClientTimeout()
            )
        self.operations += 1
        url, data = f"{endpoint}/v3/{path}", msgspec.json.encode(body)
        headers = {"Authorization": token} if token else None
        response = await self._session.post(url, data=data, headers=headers, ssl=self._tls() if self._tls else True)
        if response.status != 200:
            async with response:
                text = (await response.text(errors="replace"))[:200].strip()
            if _TOO_LARGE in text:
                raise _TooLarge(f"etcd can't send so large a reply: {text}")
            hint = f"; {_NO_GATEWAY}" if response.status == 404 else ""
            raise _Refused(f"status {response.status}: {text}{hint}")
        return response

    def _give_up_on(self, member: int, error: Exception) -> None:
        cause = _TLS_CONTEXT.sub("", str(error)) or "no answer in time"
        self._last_failure = f"etcd can't be used: {self._endpoints[member]}: {cause}"
        if member == self._current:
            self._current = (member + 1) % len(self._endpoints)
            self._failed_in_a_row += 1
            if self._failed_in_a_row >= len(self._endpoints):
                self.problem = self._last_failure
            if isinstance(error, TimeoutError):
                # A busy etcd must not be sent the same work again and again.
                self._timeout_s = min(_LONGEST_TIMEOUT_S, 1.5 * self._timeout_s)

    def _key(self, key: str) -> bytes:
        return (self._root + key).encode()

    def _range(self, prefix: str) -> dict[str, object]:
        return {"key": self._key(prefix), "range_end": self._key(end_of(prefix))}

    def _items(self, pairs: list[_Pair]) -> list[Item]:
        return [Item(pair.key.decode().removeprefix(self._root), pair.value, pair.mod_revision) for pair in pairs]
