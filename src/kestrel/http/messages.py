"""What a handler receives, and the three things that it may return: a `Response`, a `Download` or a `Feed`."""

import math
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from dataclasses import dataclass
from enum import StrEnum
from http import HTTPStatus
from typing import Any, NamedTuple, Protocol, TypeVar

import msgspec

from kestrel import metrics, times
from kestrel.errors import Invalid, KestrelError, Outdated
from kestrel.http.preconditions import Precondition
from kestrel.http.tokens import Kind, Token, check_name
from kestrel.settings import MINUTE_MS

T = TypeVar("T")

JSON = "application/json"
NDJSON = "application/x-ndjson"
EVENT_STREAM = "text/event-stream"
PROBLEM = "application/problem+json"

REPEATABLE = ("where",)
BETWEEN_VALUES = "\udcff"
"""Joins the values of a repeated query parameter. No text that was UTF-8 holds it."""


class Coding(StrEnum):
    """A body's Content-Encoding."""

    GZIP = "gzip"
    DEFLATE = "deflate"
    ZSTD = "zstd"


class BadRequest(KestrelError):
    status = 400
    title = "Bad request"


class Forbidden(KestrelError):
    status = 403
    title = "Forbidden"
    token = ""
    """The id of the valid token that was refused, if that is known."""


class MethodNotAllowed(KestrelError):
    status = 405
    title = "Method not allowed"

    def __init__(self, message: str, allowed: str) -> None:
        super().__init__(message)
        self.allowed = allowed


class TooSlow(KestrelError):
    status = 408
    title = "Request timeout"


class TooLarge(KestrelError):
    status = 413
    title = "Body too large"


class UnsupportedType(KestrelError):
    status = 415
    title = "Unsupported media type"


class HeadTooLarge(KestrelError):
    status = 431
    title = "Headers too large"


class Caller(NamedTuple):
    address: str = ""
    forwarded_for: str = ""
    """The header X-Forwarded-For, which anybody can write."""
    token: str = ""
    """Its id, once it has been accepted."""


@dataclass(slots=True)
class Request:
    method: str
    path: str
    params: Mapping[str, str]
    """The `{names}` of the route's path, percent-decoded."""
    query: Mapping[str, str]
    headers: Mapping[str, str]
    """By lower-case name. Authorization is left out."""
    body: bytes
    """Already unzipped."""
    token: Token | None
    """None on public routes."""
    coding: Coding | None = None
    """How the client compressed the body."""
    caller: Caller = Caller()  # noqa: RUF009
    waited_s: float = 0.0
    """For a read: from its last byte's arrival until its handler began."""
    precondition: Precondition | None = None
    """The server gives one to each write."""
    clients: frozenset[str] = frozenset()
    """The advertisers of an agency's token. They are known by the time that a handler runs."""

    def require_version(self, version: int, subject: str, is_done: bool = False) -> None:
        """Call it between reading `version` and a compare-and-swap on that."""
        if self.precondition is not None:
            self.precondition.require(version, subject, is_done)

    @property
    def advertiser(self) -> str:
        """The advertiser that the path or query names, or else the token's own. The token may read it."""
        own = self.token.advertiser if self.token else None
        name = self.params.get("advertiser", self.query.get("advertiser", own))
        if name is None:
            raise Invalid("the query parameter advertiser is required")
        self.check_client(name)
        return check_name(name, "advertiser")

    def check_client(self, advertiser: str) -> None:
        if self.token and self.token.kind == Kind.AGENCY and advertiser not in self.clients:
            raise Forbidden(f"this agency's token doesn't name the advertiser {advertiser[:128]!r}; see GET /v1/token")

    def required(self, name: str) -> str:
        if name not in self.query:
            raise Invalid(f"the query parameter {name} is required")
        return self.query[name]

    def repeated(self, name: str) -> list[str]:
        """The values of one of the `REPEATABLE` parameters."""
        return self.query[name].split(BETWEEN_VALUES) if name in self.query else []

    def choice(self, name: str, *values: str) -> str:
        """The first value is the default."""
        if (value := self.query.get(name, values[0])) not in values:
            raise Invalid(f"{name} {value[:64]!r} is unknown; use {' or '.join(values)}")
        return value

    def flag(self, name: str, default: bool = False) -> bool:
        return self.choice(name, "true", "false") == "true" if name in self.query else default

    def minute(self, name: str) -> int:
        return times.parse_minute(self.required(name), name)

    def bounds(self) -> tuple[int, int]:
        """`from` and `to`. With `align=true` they may be any times, and are moved outwards to whole minutes."""
        if not self.flag("align"):
            return self.minute("from"), self.minute("to")
        start, end = (times.parse_time(self.required(name), name) for name in ("from", "to"))
        return start // MINUTE_MS, -(-end // MINUTE_MS)

    def json(self, shape: type[T]) -> T:
        return decode_json(self.body, shape)


def decode_json(body: bytes, shape: type[T]) -> T:
    try:
        return msgspec.json.decode(body.removeprefix(b"\xef\xbb\xbf"), type=shape)
    except msgspec.ValidationError as error:
        raise Invalid(f"the body has the wrong shape: {error}") from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadRequest(f"the body is not JSON: {error}") from None


@dataclass(slots=True)
class Response:
    body: bytes = b""
    status: int = 200
    content_type: str = JSON
    headers: Mapping[str, str] | None = None
    rest: tuple[bytes, ...] = ()
    """More of a body that is too large to join on the loop."""
    lines: bytes = b""
    """More headers, as they are sent. For those that differ in each response, and hold no text from a client."""
    good_until: float = math.inf
    """The `uptime` after which the age that it states is untrue."""
    fresh_until: float = math.inf
    """The `uptime` at which counts that it calls fresh become stale."""
    restamp: "Callable[[], Response] | None" = None
    """Gives the same answer with its present age."""

    def as_written(self, encode: "Callable[[Response], bytes]") -> tuple[bytes, float]:
        """Its bytes and their `fresh_until`. Write them at once: a pause may have held the answer up at any step."""
        response, data = self, encode(self)
        while self.restamp is not None and times.uptime() > response.good_until:
            data = encode(response := self.restamp())
        return data, response.fresh_until


@dataclass(slots=True)
class Download:
    """A long body, pulled no faster than the client reads it.

    An error before the first chunk becomes a problem. A later one cuts the connection, so that the client can't take
    a part for the whole.
    """

    chunks: AsyncIterator[bytes]
    content_type: str = NDJSON
    headers: Mapping[str, str] | None = None
    stamp: Callable[[float], Response] | None = None
    """For one that states its age: its headers and first bytes, as they hold so many seconds from now.

    The first of `chunks` is then empty, and the others agree with the last stamp.
    """


class Outlet(Protocol):
    def push(self, pieces: Sequence[bytes], fresh_until: float) -> None: ...

    def end_stream(self) -> None: ...


class Feed:
    """An endless body, pushed without a task or a queue of its own. It may be written to before it is returned.

    A reader that stops reading is dropped. `on_close` is called once, whoever closes the feed.
    """

    __slots__ = (
        "_early",
        "_outlet",
        "closed",
        "congested",
        "content_type",
        "on_close",
        "outbox",
        "socket",
        "takes_advice",
        "write_chunk",
    )

    def __init__(self, on_close: Callable[[], object] | None = None, content_type: str = EVENT_STREAM) -> None:
        self.content_type = content_type
        self.on_close = on_close
        self.closed = False
        self.congested = False
        """The reader is behind. Hold changes back and merge them, if that is possible."""
        self.write_chunk: Callable[[bytes, float], None] | None = None
        """The socket's `write`. Among thousands of feeds, each object on the way to it is a cache miss."""
        self.socket: Any = None
        self.outbox: Any = None
        """The `Socket` and any `Outbox` behind that, for `broadcast.py`."""
        self.takes_advice = False
        """Its reader asked for comments, which tell it of better gateways, and let it wait where it would be refused.

        It is off since other readers may expect every message to begin with its id. Ask for it wherever comments are
        understood, as the Python client does. See `journal/storm-of-readers.md`.
        """
        self._outlet: Outlet | None = None
        self._early: list[tuple[list[bytes], float]] = []

    def send(self, data: bytes, has_lapsed: Callable[[], bool] = bool, fresh_until: float = math.inf) -> bool:
        """Sends nothing, and returns False, if the data `has_lapsed` just before the write."""
        if self.write_chunk is None or self.congested or not data:
            return self.send_pieces([data], has_lapsed, fresh_until)
        chunk = chunk_of(data)
        if has_lapsed():
            return False
        self.write_chunk(chunk, fresh_until)
        return True

    def send_pieces(
        self, pieces: list[bytes], has_lapsed: Callable[[], bool] = bool, fresh_until: float = math.inf
    ) -> bool:
        """They are not copied, so many feeds can share large ones."""
        if has_lapsed():
            return False
        if self._outlet is not None:
            self._outlet.push(pieces, fresh_until)
        elif not self.closed:
            self._early.append((pieces, fresh_until))
        return True

    def fail(self, error: KestrelError) -> None:
        self.send(b"event: error\ndata: %b\n\n" % problem(error).body)
        self.close()

    def close(self) -> None:
        if self.closed:
            return
        self.closed = True
        outlet, self._outlet, self.write_chunk, self.socket = self._outlet, None, None, None
        if outlet is not None:
            outlet.end_stream()
        if self.on_close is not None:
            self.on_close()

    def attach(self, outlet: Outlet) -> None:
        """The server calls this once it has sent the response's head."""
        for pieces, fresh_until in self._early:
            outlet.push(pieces, fresh_until)
        self._early.clear()
        if self.closed:
            outlet.end_stream()
        else:
            self._outlet = outlet


Reply = Response | Download | Feed


def chunk_of(data: bytes) -> bytes:
    return b"%x\r\n%b\r\n" % (len(data), data)


def json_response(value: object, status: int = 200, headers: Mapping[str, str] | None = None) -> Response:
    return Response(msgspec.json.encode(value), status, JSON, headers)


def problem(error: KestrelError) -> Response:
    """The error as an RFC 9457 problem."""
    metrics.PROBLEMS.labels(error.status).inc()
    headers = {}
    if error.status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE):
        headers["Retry-After"] = "1"
    elif error.status == HTTPStatus.UNAUTHORIZED:
        headers["WWW-Authenticate"] = "Bearer"
    elif isinstance(error, MethodNotAllowed):
        headers["Allow"] = error.allowed
    document = {
        "type": "/problems/" + error.title.lower().replace(" ", "-"),
        "title": error.title,
        "status": error.status,
        "detail": str(error).encode(errors="replace").decode(),
    }
    if isinstance(error, Outdated):
        document["version"] = error.version
    return Response(msgspec.json.encode(document), error.status, PROBLEM, headers)
