"""What can be told of a request's body without decoding it."""

import re
from enum import Enum, auto
from functools import lru_cache

from kestrel import metrics
from kestrel.counting.decode import count_lines
from kestrel.errors import Invalid, Overloaded
from kestrel.http.api import Exchange
from kestrel.http.messages import JSON, NDJSON, Request, Response, UnsupportedType, problem
from kestrel.ingest.answers import Answer
from kestrel.limits import MIB
from kestrel.times import parse_duration

_DOCUMENT_OPENING = re.compile(rb"(?:\xef\xbb\xbf)?\s{0,1024}(?:\[|\{\r?\n)")
_MOST_LISTED = 20_000
"""More lines than valid events could fill in a body of this path."""
BUSY = "this gateway is overloaded, and wrote none of the events; send them again, here or to another gateway"
_PROBLEMS = metrics.PROBLEMS.labels(Overloaded.status)


class Form(Enum):
    LINES = auto()
    DOCUMENT = auto()
    """A JSON array or one object. Lines are also taken."""
    UNSTATED = auto()
    ZIPPED = auto()


def form_of(request: Request) -> Form:
    """Raises if the head is not valid."""
    request.flag("lenient")
    wait_of(request)
    stated = _stated_form(request)
    return Form.ZIPPED if request.coding else stated


def wait_of(request: Request) -> float | None:
    """The seconds within which it asks to be answered."""
    return None if (text := request.query.get("wait")) is None else _seconds(text)


@lru_cache(maxsize=64)
def _seconds(wait: str) -> float:
    if len(wait) > 20 or not 0 < (milliseconds := parse_duration(wait, "wait")) <= 3_600_000:
        raise Invalid(f"wait {wait[:64]!r} is out of range; give from 1ms to 1h, such as 150ms")
    return milliseconds / 1000


def is_document(exchange: Exchange, body: bytes) -> bool:
    if exchange.form is Form.ZIPPED:
        return _stated_form(exchange.head.request) is not Form.LINES
    return exchange.form is Form.DOCUMENT or (exchange.form is Form.UNSTATED and bool(_DOCUMENT_OPENING.match(body)))


def is_junk(body: bytes, document: bool) -> bool:
    """Whether it has more items than valid events could fit. Each costs a rejection, which is far longer than it."""
    return (document and 8 * body.count(b",") > len(body)) or (10 if document else 48) * count_lines(body) > len(body)


def refusals(requests: list[tuple[Exchange, bytes]]) -> list[Response]:
    """Plain lines get the usual answer, with every index refused."""
    responses, refused, unlisted = [], 0, None
    for exchange, body in requests:
        is_lines = exchange.form is Form.LINES or (exchange.form is Form.UNSTATED and not is_document(exchange, body))
        if is_lines and len(body) <= MIB and (events := count_lines(body)) <= _MOST_LISTED:
            responses.append(_all_refused(events))
            refused += events
        elif unlisted is None:
            responses.append(unlisted := problem(Overloaded(BUSY)))
        else:
            responses.append(unlisted)
            _PROBLEMS.inc()
    metrics.SHED_REQUESTS.labels("busy").inc(len(requests))
    metrics.REFUSALS.labels("busy").inc(refused)
    metrics.EVENTS.labels("refused").inc(refused)
    return responses


@lru_cache(maxsize=256)
def _all_refused(events: int) -> Response:
    return Answer(0, refused=list(range(events))).response()


def _stated_form(request: Request) -> Form:
    media_type = request.headers.get("content-type", "").partition(";")[0].strip().lower()
    if media_type in (
        "",
        "text/plain",
        "application/x-www-form-urlencoded",
    ):  # The defaults of clients.
        return Form.UNSTATED
    if media_type not in (JSON, NDJSON, "application/ndjson", "application/jsonl"):
        raise UnsupportedType(f"Content-Type is {media_type[:64]}; send {NDJSON} or {JSON}")
    return Form.DOCUMENT if media_type == JSON else Form.LINES
