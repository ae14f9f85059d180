"""A request's line and headers, checked before any of its body is kept."""

import hmac
import itertools
import re
import sys
from collections.abc import Iterator
from dataclasses import replace
from functools import lru_cache

from kestrel import limits
from kestrel.errors import KestrelError
from kestrel.http.api import Api, Head, Sender
from kestrel.http.messages import BadRequest, Caller, Coding, HeadTooLarge, UnsupportedType

Fields = dict[bytes, bytes]
Template = tuple[bytes, bytes]

SMALL_BYTES = 64 * limits.KIB
"""A larger request may not fit in the socket's buffer while it waits for its batch to be read."""
_CODINGS = {"": None, "identity": None, "x-gzip": Coding.GZIP} | {coding.value: coding for coding in Coding}
_FORWARDED_CHARACTERS = 100
_DIGITS = re.compile(rb"[0-9]{1,8}")
_LENGTH = re.compile(rb"\r\ncontent-length: *([0-9]+)\r\n", re.IGNORECASE)


def accept_head(api: Api, client: Sender, method: bytes, target: bytes, version: str, fields: Fields) -> Head:
    """Raises the reason for refusing it, if there is one."""
    try:
        address = target.decode()
    except UnicodeDecodeError:
        raise BadRequest("the address is not UTF-8") from None
    headers = {name.decode("latin-1").lower(): value.decode("latin-1").strip() for name, value in fields.items()}
    caller = Caller(client.origin, headers.get("x-forwarded-for", "")[:_FORWARDED_CHARACTERS])
    try:
        endpoint, request = api.resolve(method.decode(), address, headers)
        caller = request.caller = caller._replace(token=request.token.id if request.token else "")
        request.coding = _coding_of(headers)
        sender = Sender(sys.intern(f"{client.origin} {caller.token}"), client.connection)
        length = int(headers.pop("content-length", "").lstrip("0") or 0)
        head = Head(endpoint, request, sender, length, has_body(fields), takes_chunks=version == "1.1")
        if length > endpoint.body_bytes:
            raise head.too_large()
        head.form = endpoint.direct.form_of(request) if endpoint.direct else None
    except KestrelError as error:
        api.note_failure(method.decode(), address, caller, error)
        raise
    return head


def _coding_of(headers: dict[str, str]) -> Coding | None:
    if headers.get("transfer-encoding", "chunked").lower() != "chunked":
        raise BadRequest("the only Transfer-Encoding is chunked; compress with Content-Encoding: gzip")
    encoding = headers.get("content-encoding", "").lower()
    if encoding not in _CODINGS:
        raise UnsupportedType(f"Content-Encoding {encoding[:64]} is not supported; send {', '.join(Coding)} or none")
    return _CODINGS[encoding]


def template_of(head: Head, data: bytes) -> Template | None:
    """The accepted head's bytes before and after its length, if they are the first of `data`."""
    lines = data[: data.find(b"\r\n\r\n") + 4]
    if not lines.startswith(f"{head.request.method} ".encode()) or not (length := _LENGTH.search(lines)):
        return None
    return _shared(lines[: length.start(1)], lines[length.end(1) :])


def repeated_length(template: Template, data: bytes) -> tuple[int, int] | None:
    """If `data` begins with this head: the length of its body, and how much of that has yet to come."""
    before, after = template
    if not (digits := _DIGITS.match(data, len(before))):
        return None
    end = digits.end() + len(after)
    if not hmac.compare_digest(data[: len(before)] + data[digits.end() : end], before + after):  # They hold a token.
        return None
    return int(digits[0]), end + int(digits[0]) - len(data)


@lru_cache(maxsize=256)
def _shared(before: bytes, after: bytes) -> Template:
    """Senders with the same head share one copy, which then stays in the processor's cache."""
    return before, after


def is_familiar(template: Template) -> bool:
    """Whether it was asked about lately. A head that has come before will likely come again, on any connection."""
    return next(_sightings(hash(template))) > 0


@lru_cache(maxsize=4096)
def _sightings(template_hash: int) -> Iterator[int]:
    return itertools.count()


class AcceptedHeads:
    """Heads with which connections have lately joined a batch. Others of the same client then need no parser to join.

    Thousands of a client's connections may begin to send together. Parsing each would leave a backlog of seconds.
    """

    def __init__(self) -> None:
        self._heads: dict[tuple[str, Template], tuple[Template, Head]] = {}
        self.clear = self._heads.clear

    def add(self, template: Template, head: Head) -> None:
        self._heads[head.request.caller.address, template] = template, head

    def find(self, client: Sender, data: bytes) -> tuple[Template, Head, bytes] | None:
        """If `data` is exactly one request with such a head: its template, its head and its body."""
        end = data.find(b"\r\n\r\n") + 4
        if not (length := _LENGTH.search(data, 0, end)) or length[1] != b"%d" % (len(data) - end):
            return None
        if (found := self._heads.get((client.origin, (data[: length.start(1)], data[length.end(1) : end])))) is None:
            return None
        template, head = found
        sender = Sender(head.sender.origin, client.connection)
        return template, replace(head, sender=sender, length=len(data) - end), data[end:]


def check_lines(target: bytes, version: str, lines: list[tuple[bytes, bytes]]) -> None:
    """What must hold of the header lines as they were sent, repeated ones included."""
    if len(target) + sum(len(name) + len(value) + 4 for name, value in lines) > limits.HEADER_BYTES:
        raise head_too_large()
    hosts = sum(name.lower() == b"host" for name, _ in lines)
    if hosts > 1 or (not hosts and version == "1.1"):
        raise BadRequest(f"a request needs one Host header, and this has {hosts}")


def head_too_large() -> HeadTooLarge:
    return HeadTooLarge(f"the address and headers are over the limit of {limits.HEADER_BYTES} bytes")


def expects_continue(fields: Fields) -> bool:
    return any(name.lower() == b"expect" and value.strip().lower() == b"100-continue" for name, value in fields.items())


def has_body(fields: Fields) -> bool:
    framing = b"content-length", b"transfer-encoding"
    return any(name.lower() in framing and value.strip() != b"0" for name, value in fields.items())


def is_encoded(fields: Fields) -> bool:
    return any(name.lower() == b"transfer-encoding" for name in fields)


def without_upgrade(method: bytes, target: bytes, version: str, lines: list[tuple[bytes, bytes]]) -> bytes:
    """The head again, without its offer to switch protocols, at which the parser stops before the body."""
    kept = [b"%b: %b\r\n" % (name, value) for name, value in lines if name.lower() != b"upgrade"]
    return b"%b %b HTTP/%b\r\n%b\r\n" % (method, target, version.encode(), b"".join(kept))
