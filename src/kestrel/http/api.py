"""The table of endpoints, and who may call each."""

from __future__ import annotations

import math
from collections.abc import Awaitable, Callable, Collection, Mapping
from dataclasses import dataclass
from enum import Enum
from typing import Any, NamedTuple, Protocol
from urllib.parse import parse_qsl, unquote

from kestrel import limits, times
from kestrel.errors import Invalid, KestrelError, NotFound, Unavailable
from kestrel.http.messages import (
    BETWEEN_VALUES,
    REPEATABLE,
    BadRequest,
    Caller,
    Forbidden,
    MethodNotAllowed,
    Reply,
    Request,
    Response,
    TooLarge,
)
from kestrel.http.sockets import SocketBatch
from kestrel.http.tokens import Kind, Probation, Token, Tokens, Unauthorized

_REMEMBERED_AGENCIES = 256


class Access(Enum):
    """Who may call an endpoint. An admin always may."""

    ADMIN = "admin"
    INGEST = "ingest"
    ADVERTISER = "advertiser"
    """An advertiser or its agency, unless the path or query names another. Handlers read `request.advertiser`."""
    ANY_TOKEN = "any"
    PUBLIC = "public"


class Exchange(Protocol):
    """A direct request that waits for its response."""

    head: Head
    form: Any
    """The head's, one step nearer."""
    is_pipelined: bool
    """An earlier request of its connection was unanswered when it came."""

    def respond(self, response: Response) -> None: ...

    def pause_reading(self) -> None:
        """Its connection takes no further request until those in hand are answered."""

    def waited_s(self) -> float:
        """Since it reached the kernel."""

    def has_left(self) -> bool:
        """Whether its client has closed the connection, or only finished sending, which looks the same."""

    def turn_away(self) -> None:
        """Under TLS, its answer ends the connection, and its sender's next handshake waits behind all others."""


class Upload(Protocol):
    """A direct request with a long body, which stays unread until it may `proceed`."""

    head: Head
    length: int
    is_over: bool
    """Its body is whole, or never will be."""

    @property
    def is_held(self) -> bool:
        """It still waits for `proceed` or `refuse`."""

    def proceed(self) -> None: ...

    def refuse(self, error: KestrelError) -> None: ...

    def has_unread_input(self) -> bool: ...

    def has_left(self) -> bool: ...

    def waited_s(self) -> float: ...


class Sender(NamedTuple):
    """Whom a request is charged to when load is shared out."""

    origin: str
    """The client's address and token."""
    connection: int


@dataclass(slots=True)
class Head:
    """A request's line and headers, once they are accepted."""

    endpoint: Endpoint
    request: Request
    sender: Sender
    length: int
    has_body: bool
    takes_chunks: bool
    """Otherwise an answer of unknown length ends with the connection."""
    form: Any = None
    """From a direct endpoint's `form_of`."""

    def too_large(self) -> TooLarge:
        return TooLarge(f"the body is over the limit of {self.endpoint.body_bytes} bytes; send it in smaller parts")


class Direct(Protocol):
    """A handler that runs without a task or a `Request`, for the one endpoint where those would cost too much."""

    batch: SocketBatch
    """Takes the connections that keep sending the same head."""

    def form_of(self, request: Request) -> Any:
        """What `handle` needs to know of a new head. Raises to refuse it. `request` has no body."""

    def may_batch(self, request: Request) -> bool:
        """Whether a connection that repeats this head may join the batch."""

    def admit(self, upload: Upload) -> None:
        """Decides on it, at once or later."""

    def handle(self, exchange: Exchange, body: bytes) -> None:
        """`body` is still zipped, if it was."""

    def failed(self, caller: Caller, error: KestrelError) -> None:
        """The server has refused a request before its body was whole."""


class Waiter(Protocol):
    """A poll that waits for its response."""

    def respond(self, response: Response) -> None: ...

    def delegate(self, endpoint: Endpoint, request: Request) -> None:
        """Leaves it to a handler after all."""


class Polls(Protocol):
    """Answers without a task the reads that clients repeat. Each `data` is all of one read from an idle connection."""

    batch: SocketBatch

    def accept(self, head: Head, data: bytes) -> None:
        """The parser has found that `data` is exactly this request, and keeps its connection open."""

    def find(self, data: bytes) -> Callable[[Waiter], None] | None:
        """What answers `data`, if it is a poll that was accepted."""

    def keep(self, is_valid: Callable[[Token | None], bool]) -> None:
        """Forgets the polls of other tokens."""


Handler = Callable[[Request], Awaitable[Reply]]


@dataclass(frozen=True, slots=True)
class Endpoint:
    method: str
    path: str
    access: Access
    body_bytes: int
    handler: Handler | None = None
    direct: Direct | None = None
    only_reads: bool = False
    """Its handler is cancelled when the client leaves."""
    probe: Callable[[], Response | None] | None = None
    """The handler's answer, if that is known at once. A new connection that repeats a request gets it, and is closed.
    That costs a quarter of opening it, and thousands of readers probe a gateway that is late."""

    def match(self, segments: list[str]) -> dict[str, str] | None:
        pattern = self.path.split("/")
        if len(pattern) != len(segments):
            return None
        params = {}
        for expected, segment in zip(pattern, segments, strict=True):
            if expected.startswith("{") and segment:
                params[expected[1:-1]] = segment
            elif expected != segment:
                return None
        return params


async def _allow_other_origins(request: Request) -> Response:
    """A page from one gateway fails over to the others. That is safe, as browsers never add a token by themselves."""
    names = "authorization, content-type, last-event-id, if-none-match, if-version, idempotency-key"
    allowed = {"Origin": "*", "Methods": "GET, POST", "Headers": names}
    headers = {f"Access-Control-Allow-{name}": value for name, value in allowed.items()}
    return Response(status=204, headers=headers | {"Access-Control-Max-Age": "7200"})


_PREFLIGHT = Endpoint("OPTIONS", "/v1/", Access.PUBLIC, 0, _allow_other_origins)


class TokenEnded(Unauthorized):
    """The token's signature was right, so its id says who the sender is."""

    def __init__(self, token: Token, message: str) -> None:
        super().__init__(message)
        self.token = token.id


class Api:
    def __init__(self) -> None:
        self.endpoints: list[Endpoint] = []
        self.tokens: Tokens | None = None
        self.revoked: Callable[[], Collection[str]] = frozenset
        self.probation: Callable[[], Probation | None] = lambda: None
        self.clock_bounds: Callable[[], times.ClockBounds] = lambda: times.ANY_TIME
        self.grants: Mapping[Kind, tuple[str, ...]] = {}
        """For kinds of token that serve a job: how the operations that they may call begin, as in `GET /v1/counts`.

        One that ends in a space allows only that operation.
        """
        self.read_clients: Callable[[str], Awaitable[Collection[str]]] | None = None
        """Gives the advertisers of the agency's token that has this id."""
        self._clients: dict[str, frozenset[str]] = {}
        self.next_expiry = math.inf
        """The earliest of the tokens accepted since this was last reset."""
        self.guards: list[Callable[[Endpoint], None]] = []
        """Each may raise to refuse an authorized request. A connection's repeats of a direct request skip them."""
        self.note_date: Callable[[str], None] = lambda date: None
        """Takes the time that an authorized client states. A browser may not set `Date`, and sets `Kestrel-Date`."""
        self.query_names: Mapping[str, Collection[str]] = {}
        """The only query parameters that each endpoint takes, by method and path, as in `GET /v1/log`."""
        self._fixed: dict[tuple[str, str], Endpoint] = {}

    def route(
        self,
        method: str,
        path: str,
        handler: Handler,
        access: Access = Access.ADMIN,
        only_reads: bool = False,
        body_bytes: int = limits.BODY_BYTES,
        probe: Callable[[], Response | None] | None = None,
    ) -> None:
        """Adds an endpoint. `path` may hold `{names}`, each standing for one segment. GET also serves HEAD."""
        takes_body = method != "GET" and access != Access.PUBLIC
        size = body_bytes if takes_body else limits.KIB
        self._add(Endpoint(method, path, access, size, handler, None, only_reads or method == "GET", probe))

    def route_direct(self, method: str, path: str, direct: Direct, access: Access) -> None:
        self._add(Endpoint(method, path, access, limits.BODY_BYTES, direct=direct))

    def _add(self, endpoint: Endpoint) -> None:
        if any((known.method, known.path) == (endpoint.method, endpoint.path) for known in self.endpoints):
            raise ValueError(f"{endpoint.method} {endpoint.path} is already routed")
        self.endpoints.append(endpoint)
        if "{" not in endpoint.path:
            self._fixed[endpoint.method, endpoint.path] = endpoint

    def resolve(self, method: str, target: str, headers: dict[str, str]) -> tuple[Endpoint, Request]:
        """Finds the endpoint and checks the token, before any of the body is read."""
        if not target.startswith("/"):
            target = "/" + target.partition("://")[2].partition("/")[2]
        path, _, query_string = target.partition("?")
        authorization = headers.pop("authorization", "")
        if (
            method == "OPTIONS"
            and path.startswith(("/v1/", "/static/zones/"))
            and "access-control-request-method" in headers
        ):
            return _PREFLIGHT, Request(method, path, {}, {}, headers, b"", None)
        try:
            endpoint, params = self._find("GET" if method == "HEAD" else method, path)
            query = _parse_query(query_string)
        except UnicodeDecodeError:
            raise BadRequest("the address is not UTF-8 after percent-decoding") from None
        except (NotFound, MethodNotAllowed, Invalid):
            if path.startswith("/v1/") and self.tokens is None:
                raise NotFound("this node lacks the gateway role; send the request to a gateway") from None
            if path.startswith("/v1/"):
                self._authenticate(authorization)
            raise
        token = None
        if endpoint.access != Access.PUBLIC:
            token = self._authenticate(authorization)
            self._authorize(token, endpoint, params, query)
            if date := headers.get("date") or headers.get("kestrel-date"):
                self.note_date(date)
            for guard in self.guards:
                guard(endpoint)
        self._check_names(endpoint, query)
        request = Request(method, path, params, query, headers, b"", token)
        if token is not None and token.kind == Kind.AGENCY:
            request.clients = self._clients.get(token.id, request.clients)
        return endpoint, request

    async def check_clients(self, request: Request) -> None:
        """Completes the check of an agency's token, before its handler runs. Such a token's list never changes."""
        if request.token is None or request.token.kind != Kind.AGENCY:
            return
        if not request.clients and self.read_clients is not None:
            request.clients = frozenset(await self.read_clients(request.token.id))
            if len(self._clients) >= _REMEMBERED_AGENCIES:
                del self._clients[next(iter(self._clients))]
            self._clients[request.token.id] = request.clients
        for source in request.params, request.query:
            if "advertiser" in source:
                request.check_client(source["advertiser"])

    def note_failure(self, method: str, target: str, caller: Caller, error: KestrelError) -> None:
        endpoint = self._fixed.get((method, target.partition("?")[0]))
        if endpoint is not None and endpoint.direct is not None:
            if isinstance(error, Forbidden | TokenEnded) and error.token:
                caller = caller._replace(token=error.token)
            endpoint.direct.failed(caller, error)

    def now_ms(self) -> int:
        """The time by which tokens expire."""
        return self.clock_bounds().now_ms()

    def check(self, token: Token) -> None:
        """Raises unless a token whose signature was right is still valid."""
        if token.is_among(self.revoked()):
            raise TokenEnded(token, token.why_revoked(self.revoked()))
        if self.tokens is not None and token.secret not in self.tokens.keyring.secrets:
            raise TokenEnded(token, f"the secret that signed token {token.id} was retired; ask an admin for a new one")
        if token.expires is not None and self.clock_bounds().has_passed(token.expires):
            ended = times.format_time(token.expires)
            raise TokenEnded(token, f"token {token.id} expired at {ended}; ask for a new one")
        if probation := self.probation():
            probation.check(token)
        self.next_expiry = min(self.next_expiry, token.expires or math.inf)

    def ending_of(self, token: Token | None) -> KestrelError | None:
        """Why a token that was accepted is no longer valid, if so."""
        try:
            if token is not None:
                self.check(token)
        except (Unauthorized, Unavailable) as error:
            return error
        return None

    def is_valid(self, token: Token | None) -> bool:
        return self.ending_of(token) is None

    def _check_names(self, endpoint: Endpoint, query: Mapping[str, str]) -> None:
        """A parameter that was ignored would look like a filter that had been applied."""
        operation = f"{endpoint.method} {endpoint.path}"
        known = self.query_names.get(operation, ())
        for name in query:
            if name not in known:
                takes = ", ".join(sorted(known)) or "none"
                raise Invalid(f"the query parameter {name[:64]!r} is unknown; {operation} takes {takes}")

    def _find(self, method: str, path: str) -> tuple[Endpoint, dict[str, str]]:
        if endpoint := self._fixed.get((method, path)):
            return endpoint, {}
        segments = [unquote(segment, errors="strict") for segment in path.split("/")]
        methods = set()
        for endpoint in self.endpoints:
            if (params := endpoint.match(segments)) is not None:
                if endpoint.method == method:
                    return endpoint, params
                methods |= {"GET", "HEAD"} if endpoint.method == "GET" else {endpoint.method}
        if not methods:
            raise NotFound(f"there is nothing at {path[:200]}; /openapi.json lists the endpoints")
        allowed = ", ".join(sorted(methods))
        raise MethodNotAllowed(f"{path[:200]} takes {allowed}, not {method}", allowed)

    def _authenticate(self, authorization: str) -> Token:
        scheme, _, text = authorization.partition(" ")
        if scheme.lower() != "bearer" or self.tokens is None:
            raise Unauthorized("send the header `Authorization: Bearer TOKEN`")
        token = self.tokens.read(text.strip())
        self.check(token)
        return token

    def _authorize(self, token: Token, endpoint: Endpoint, params: Mapping[str, str], query: Mapping[str, str]) -> None:
        if not self._allows(token.kind, endpoint):
            needed = " or ".join(kind for kind in Kind if self._allows(kind, endpoint))
            error = Forbidden(
                f"{endpoint.method} {endpoint.path} needs a token of the kind {needed}, "
                f"and this one's kind is {token.kind}"
            )
            error.token = token.id
            raise error
        for source in (params, query):
            if token.kind == Kind.ADVERTISER and source.get("advertiser", token.advertiser) != token.advertiser:
                raise Forbidden(f"this token can only read the advertiser {token.advertiser}")

    def _allows(self, kind: Kind, endpoint: Endpoint) -> bool:
        if kind == Kind.ADMIN or endpoint.access.value in (kind, Access.ANY_TOKEN.value):
            return True
        if kind == Kind.AGENCY:
            return self._allows(Kind.ADVERTISER, endpoint)
        return f"{endpoint.method} {endpoint.path} ".startswith(self.grants.get(kind, ()))


def _parse_query(text: str) -> dict[str, str]:
    """A repeated name is an error, so that the access check and the handler can't read different values."""
    query: dict[str, str] = {}
    for name, value in parse_qsl(text, keep_blank_values=True, errors="strict"):
        if name in query and name not in REPEATABLE:
            raise Invalid(f"the query parameter {name[:64]} is given twice")
        query[name] = query[name] + BETWEEN_VALUES + value if name in query else value
    return query
