"""Responses as bytes."""

from collections.abc import Hashable, Mapping
from email.utils import formatdate
from functools import cache, lru_cache
from http import HTTPStatus

from kestrel import metrics
from kestrel.errors import KestrelError
from kestrel.hints import AVOID_HEADER
from kestrel.http.messages import Response, problem

_DEFAULT_HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}
_ANY_ORIGIN = {"Access-Control-Allow-Origin": "*", "Access-Control-Expose-Headers": "*"}
_problems = cache(metrics.PROBLEMS.labels)


class Wire:
    """Keeps heads ready-made, each for as long as its Date is right."""

    def __init__(self) -> None:
        self._heads: dict[Hashable, bytes] = {}
        self.next_second()

    def next_second(self, avoided: bool = False) -> None:
        self._heads.clear()
        self._refusals: dict[str, bytes] = {}
        self._advice = {AVOID_HEADER: "true"} if avoided else {}
        self._date = formatdate(usegmt=True)
        self.ok = lru_cache(maxsize=1024)(lambda body: self.whole(Response(body), True, False, False))
        """Status 200, for JSON that many clients get."""

    def whole(self, response: Response, keep_alive: bool, head_only: bool, public: bool) -> bytes:
        """Pages of other origins may read any answer but a `public` one, for which they would need no token."""
        head = self._head(response.status, response.content_type, keep_alive, public, response.headers)
        if response.status in (204, 304):
            return b"%b%b\r\n" % (head, response.lines)
        size = len(response.body) + (sum(map(len, response.rest)) if response.rest else 0)
        return b"%b%bContent-Length: %d\r\n\r\n%b" % (head, response.lines, size, b"" if head_only else response.body)

    def kept_alive(self, response: Response) -> bytes:
        return self.whole(response, True, False, False)

    def refusal(self, error: KestrelError, keep_alive: bool) -> bytes:
        """For an overload, in which many clients get the same one."""
        if (key := f"{keep_alive} {error}") in self._refusals:
            _problems(error.status).inc()
        else:
            self._refusals[key] = self.whole(problem(error), keep_alive, False, False)
        return self._refusals[key]

    def stream_head(self, content_type: str, headers: Mapping[str, str], chunked: bool, keep_alive: bool) -> bytes:
        framing = b"Transfer-Encoding: chunked\r\n\r\n" if chunked else b"\r\n"
        return self._head(200, content_type, keep_alive, False, headers) + framing

    def _head(self, status: int, kind: str, keep_alive: bool, public: bool, headers: Mapping[str, str] | None) -> bytes:
        key = status, kind, keep_alive, public, tuple(headers.items()) if headers else ()
        if head := self._heads.get(key):
            return head
        fields = {
            "Date": self._date,
            "Content-Type": kind,
            "Connection": "keep-alive" if keep_alive else "close",
            **_DEFAULT_HEADERS,
            **self._advice,
            **({} if public else _ANY_ORIGIN),
            **(headers or {}),
        }
        # A value may hold a name that a client chose, which must not be able to start a header of its own.
        lines = (f"{name}: {value if value.isprintable() else repr(value)}\r\n" for name, value in fields.items())
        head = self._heads[key] = f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\n{''.join(lines)}".encode()
        return head
