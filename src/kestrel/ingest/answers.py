"""Requests that were decoded together, and how their partitions' results become their answers."""

import asyncio
import dataclasses
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import cache, cached_property, partial
from http import HTTPStatus
from itertools import accumulate, compress, starmap
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from kestrel import metrics, times
from kestrel.counting.decode import Chunk
from kestrel.counting.routing import Logs
from kestrel.http.api import Exchange
from kestrel.http.messages import JSON, Response
from kestrel.ingest.dispatch import PartitionBatch
from kestrel.ingest.rejections import Cause, Rejections, causes_of, may_be_added, text_in_chunks
from kestrel.ingest.types import TypesRead, already
from kestrel.load import surges
from kestrel.partition.submit import MOVED, Outcome, Positions, Result
from kestrel.settings import Settings
from kestrel.timeline.stripes import home_of

_UNCONFIRMED = len(Outcome)
_RETRY, _RETRY_AT_ONCE = {"Retry-After": "1"}, {"Retry-After": "0"}
_OUTCOMES = {name: metrics.EVENTS.labels(name) for name in ("saved", "pending", "refused", "unconfirmed", "rejected")}

_MANY_INVALID = 2000
"""Writing down this many rejections takes about a millisecond."""
_REST_S = 0.01


class Context(NamedTuple):
    settings: Settings
    issue_receipt: Callable[[int, Positions], str]
    rejections: Rejections
    note_committed: Callable[[int, Result], None] = lambda log, result: None
    note_date: Callable[[str], None] = lambda date: None
    """Takes the `Date` of a request whose events were not all taken."""
    added_types: Callable[[], tuple[str, ...]] = tuple
    logs: Callable[[], Logs | None] = lambda: None
    take_refused: Callable[[PartitionBatch, Result], bool] = lambda batch, result: False
    """Says whether the batch has met a resize, and goes on to other logs."""
    note_offer: Callable[[int, int, bool], None] = lambda log, size, is_refused: None
    read_types: Callable[[], TypesRead] = already
    cluster: str = ""
    """Its id."""
    issue_mark: Callable[[int, Mapping[tuple[int, int], int]], str | None] = lambda time, positions: None


@dataclass(slots=True)
class Invalid:
    """One request's invalid events."""

    causes: list[Cause]
    listed: list[tuple[int, str]]
    """The index and reason of each, unless it is in `written`."""
    written: list[bytes] = field(default_factory=list)
    """Rejections as JSON. Each piece begins with a comma."""

    def hide_events(self, accepted: int) -> bool:
        """Whether valid events may be among them: several on one line, or a whole body in another form."""
        return any(each.run_together or (not accepted and each.name in ("syntax", "size")) for each in self.causes)

    def refuse_types(self, codes: NDArray[np.uint8]) -> "Invalid":
        """Has the events of unknown types sent again, and returns the others. Written ones can't be told apart."""
        if self.written:
            codes[:] = _UNCONFIRMED
            return _NONE_INVALID
        codes[[index for index, reason in self.listed if may_be_added(reason)]] = Outcome.REFUSED
        others = [each for each in self.listed if not codes[each[0]]]
        return Invalid(causes_of(others), others)

    async def write_down(self) -> None:
        """Turns a great many into JSON a slice at a time, and leaves the loop to other work in between."""
        while (self.written or len(self.listed) > _MANY_INVALID) and (some := self.listed[-_MANY_INVALID:]):
            del self.listed[-_MANY_INVALID:]
            self.written.insert(0, b"," + msgspec.json.encode(list(starmap(_rejection, some)))[1:-1])
            await asyncio.sleep(_REST_S)

    def added_to(self, response: Response) -> Response:
        """The written ones go first in its `rejected`."""
        before, opening, after = response.body.partition(b'"rejected":[')
        first, *others = self.written
        rest = first[1:], *others, after if after.startswith(b"]") else b"," + after
        return dataclasses.replace(response, body=before + opening, status=max(response.status, 422), rest=rest)


_NONE_INVALID = Invalid([], [])


class Answer(msgspec.Struct, gc=False):
    saved: int
    pending: list[int] = []
    refused: list[int] = []
    unconfirmed: list[int] = []
    rejected: list["Rejection"] = []
    receipt: str | None = None
    mark: str | None = None

    def response(self, have_moved: bool = False) -> Response:
        """Events that only met a resize need not stay away."""
        body = msgspec.json.encode(self)
        if self.unconfirmed or self.refused:
            return Response(body, 503 if self.unconfirmed else 429, JSON, _RETRY_AT_ONCE if have_moved else _RETRY)
        return Response(body, 422 if self.rejected else 202 if self.pending else 200)


class Rejection(msgspec.Struct, gc=False, omit_defaults=True):
    index: int
    reason: str
    temporary: bool = False
    """The same event may be accepted later: its time will come, or its type may be added."""


def _rejection(index: int, reason: str) -> Rejection:
    return Rejection(index, reason, may_be_added(reason))


def _all_saved(counts: list[int], mark: str | None) -> list[bytes]:
    """Requests with as many events share one answer."""
    before, _, after = msgspec.json.encode(Answer(0, mark=mark)).partition(b"0")
    bodies = {count: b"%b%d%b" % (before, count, after) for count in set(counts)}
    return list(map(bodies.__getitem__, counts))


class _Late(NamedTuple):
    """A batch with pending events."""

    log_and_run: tuple[int, int]
    position: int
    requests: bytes
    """For each request, whether it has any of them."""


class Answers(NamedTuple):
    saved: list[Exchange]
    """Wholly, with the JSON in `bodies`."""
    bodies: list[bytes]
    late: dict[Exchange, Response]
    """Their events are all saved or pending. Many have the same response."""
    others: list[tuple[Exchange, Response]]


class RequestGroup:
    """Usually every event is saved and all results come together. Then no event is looked at again."""

    def __init__(
        self,
        context: Context,
        exchanges: list[Exchange],
        counts: list[int],
        invalid: dict[int, Invalid],
        chunks: list[Chunk],
        types: tuple[str, ...] | None = None,
    ) -> None:
        """`counts` has each request's number of events, and `invalid` is by the request's index.

        `types` are the added ones that were known before decoding, unless that was just now.
        """
        self._context, self.exchanges, self._counts, self._invalid = context, exchanges, counts, invalid
        self._chunks = chunks
        self._mistyped = {index for index, its in invalid.items() if any(each.may_be_added for each in its.causes)}
        """The unanswered requests that have an unknown type."""
        self._types = context.added_types() if types is None else types
        self.types_read = context.read_types() if self._mistyped else None
        """Senders drop rejected events, so an unknown type is only refused unless this finds that none was added."""
        self.unsettled = dict.fromkeys([PartitionBatch(self, chunk) for chunk in chunks])
        self.on_settled: Callable[[PartitionBatch, Result], None] | None = None
        """Called for each of the first batches, once all that it was divided into are settled. It fails if any did."""
        self._wholes: dict[PartitionBatch, PartitionBatch] = {}
        self._failures: dict[PartitionBatch, Result] = {}
        self.surging: set[Exchange] = set()
        """The requests that have had events refused as part of a surge."""
        self._unanswered: list[int] | None = None
        """The requests' indexes, once some have been answered."""
        self._looked_with = -1
        """How many batches were unsettled then."""
        self._unusual = set(invalid)
        """The requests with an event that is neither saved nor pending."""
        self._have_moved: bool | None = None
        """Whether all events that were not taken went to logs that a resize has stopped."""
        self._late: list[_Late] = []
        self._reached: dict[tuple[int, int], int] = {}
        """The highest position that was acknowledged, by log and run."""
        self._reached_at = 0
        self._mark: str | None = None
        self._log_time, self._kept_ms = 0, context.settings.retention_ms

    @cached_property
    def _ends(self) -> NDArray[np.int64]:
        return np.cumsum(self._counts)

    @cached_property
    def _bounds(self) -> NDArray[np.uint32]:
        """Of the ordinals' type, or each search would convert them all."""
        return np.array([0, *accumulate(self._counts)], np.uint32)

    @cached_property
    def _codes(self) -> NDArray[np.uint8]:
        return np.zeros(self._ends[-1], np.uint8)

    @property
    def is_mostly_settled(self) -> bool:
        return 2 * len(self.unsettled) <= len(self._chunks)

    def settle(self, batch: PartitionBatch, result: Result, cause: str) -> None:
        if (result.status != "done" or result.reason) and self._context.take_refused(batch, result):
            return
        del self.unsettled[batch]
        if result.position:
            self._context.note_committed(batch.chunk.partition, result)
            key = batch.chunk.partition, result.run
            self._reached[key] = max(result.position, self._reached.get(key, 0))
            self._reached_at, self._mark = max(self._reached_at, result.log_time), None
        self._context.note_offer(batch.chunk.partition, batch.chunk.size, result.status != "done")
        if result.status != "done" or result.outcomes:
            self._note_outcomes(batch, result, cause)
        if self.on_settled is not None:
            whole = self._wholes.pop(batch, batch)
            if result.status != "done":
                self._failures[whole] = result
            if whole not in self._wholes.values():
                self.on_settled(whole, self._failures.pop(whole, result))

    def divide(self, batch: PartitionBatch, *chunks: Chunk) -> list[PartitionBatch]:
        del self.unsettled[batch]
        self.unsettled |= dict.fromkeys(batches := [PartitionBatch(self, chunk) for chunk in chunks])
        self._wholes |= dict.fromkeys(batches, self._wholes.pop(batch, batch))
        return batches

    def may_surge(self, batch: PartitionBatch) -> NDArray[np.bool_]:
        def by_request(chunk: Chunk) -> NDArray[np.intp]:
            return np.diff(chunk.ordinals.searchsorted(self._bounds))

        home = home_of(batch.chunk.partition)
        events = np.sum([by_request(chunk) for chunk in self._chunks if home_of(chunk.partition) == home], axis=0)
        least = np.maximum(surges.LEAST_EVENTS, np.multiply(surges.DOMINANT_SHARE, self._counts))
        return np.repeat(events > least, by_request(batch.chunk))

    def answer_early(self, index: int) -> Response:
        """For a request that can wait no longer. Its events that are still under way are unconfirmed."""
        bounds = int(self._ends[index]) - self._counts[index], int(self._ends[index])
        for batch in self.unsettled:
            start, end = batch.chunk.ordinals.searchsorted(bounds)
            self._codes[batch.chunk.ordinals[start:end]] = _UNCONFIRMED
        if self._unanswered is None:
            self._unanswered = list(range(len(self._counts)))
        if index in self._unanswered:  # Otherwise it waits only for `types_read`.
            self._unanswered.remove(index)
        return self._mixed_answer(index)

    def take_answers(self) -> Answers:
        """For the requests that have all their results."""
        exchanges, counts, late, others = self.exchanges, self._counts, {}, []
        if self.unsettled or self._unusual or self._late or self._unanswered is not None:
            ready = self._take_ready()
            if self.types_read is not None and not self.types_read.done():
                self.types_read.add_done_callback(partial(self._answer_late, self._mistyped.intersection(ready)))
                ready = [index for index in ready if index not in self._mistyped]
            others = [(exchanges[index], self._mixed_answer(index)) for index in ready if index in self._unusual]
            ready = [index for index in ready if index not in self._unusual]
            if self._late and ready:
                late = self._late_answers(ready)
                ready = [index for index in ready if exchanges[index] not in late]
            exchanges, counts = [exchanges[index] for index in ready], [counts[index] for index in ready]
        _OUTCOMES["saved"].inc(sum(counts))
        return Answers(exchanges, _all_saved(counts, self._current_mark()) if counts else [], late, others)

    def _late_answers(self, ready: list[int]) -> dict[Exchange, Response]:
        """For those with pending events. A cluster that is behind has little else, so equal answers are made once."""
        codes, bounds, mark = self._codes.tobytes(), self._bounds.tolist(), self._current_mark()
        batches = list(zip(*(each.requests for each in self._late), strict=True))
        receipt_for = cache(self._receipt)

        @cache
        def respond(own: bytes, is_in_batch: tuple[int, ...]) -> Response:
            pending = list(compress(range(len(own)), own))
            return Answer(len(own) - len(pending), pending, receipt=receipt_for(is_in_batch), mark=mark).response()

        answered = {index: codes[bounds[index] : bounds[index + 1]] for index in ready if 1 in batches[index]}
        everything = b"".join(answered.values())
        _OUTCOMES["saved"].inc(everything.count(Outcome.SAVED))
        _OUTCOMES["pending"].inc(everything.count(Outcome.PENDING))
        return {self.exchanges[index]: respond(own, batches[index]) for index, own in answered.items()}

    def _receipt(self, is_in_batch: Iterable[int]) -> str | None:
        """For a request with pending events in those of `_late`."""
        positions: dict[tuple[int, int], tuple[int, int]] = {}
        for key, position, _ in compress(self._late, is_in_batch):
            known = positions.get(key)
            positions[key] = (min(known[0], position), max(known[1], position)) if known else (position, position)
        return self._context.issue_receipt(self._reached_at, positions) if positions else None

    def _current_mark(self) -> str | None:
        """One for all the requests that are answered together, so it may name logs that have none of one's events."""
        if self._mark is None and self._reached:
            self._mark = self._context.issue_mark(self._reached_at, self._reached)
        return self._mark

    def _answer_late(self, indexes: set[int], _: TypesRead) -> None:
        for index in sorted(indexes & self._mistyped):
            self.exchanges[index].respond(self._mixed_answer(index))

    def _knew_all_types(self) -> bool:
        return self.types_read is not None and self.types_read.done() and self.types_read.result() == self._types

    def _take_ready(self) -> list[int]:
        if self._looked_with == len(self.unsettled):
            return []
        waiting: set[int] = set()
        for batch in self.unsettled:
            waiting.update(self._requests_of(batch.chunk.ordinals))
            if len(waiting) == len(self._counts):  # As is usual with stripes, since each has a part of each request.
                break
        unanswered = range(len(self._counts)) if self._unanswered is None else self._unanswered
        self._unanswered, self._looked_with = [index for index in unanswered if index in waiting], len(self.unsettled)
        return [index for index in unanswered if index not in waiting]

    def _requests_of(self, ordinals: NDArray[np.uint32]) -> list[int]:
        requests: list[int] = self._having(ordinals).nonzero()[0].tolist()
        return requests

    def _having(self, ordinals: NDArray[np.uint32]) -> NDArray[np.bool_]:
        """Which requests have any of them. The ordinals are in order."""
        before = ordinals.searchsorted(self._bounds)
        having: NDArray[np.bool_] = before[1:] != before[:-1]
        return having

    def _note_outcomes(self, batch: PartitionBatch, result: Result, cause: str) -> None:
        chunk, ordinals = batch.chunk, batch.chunk.ordinals
        if result.status == "done":
            codes = np.frombuffer(result.outcomes, np.uint8)
            self._log_time, self._kept_ms = max(self._log_time, result.log_time), result.kept_ms or self._kept_ms
        else:
            codes = np.full(chunk.count, Outcome.REFUSED, np.uint8)
        if batch.maybe_written:
            codes = np.where(codes > Outcome.PENDING, np.uint8(_UNCONFIRMED), codes)
        elif refused := codes.tobytes().count(Outcome.REFUSED):
            metrics.REFUSALS.labels(cause).inc(refused)
        if Outcome.REFUSED in codes.tobytes() or batch.maybe_written:
            self._have_moved = result.reason == MOVED and self._have_moved is not False
        if cause == surges.CAUSE:
            self.surging.update(self.exchanges[index] for index in self._requests_of(ordinals))
        self._codes[ordinals] = codes
        if len(unusual := ordinals[codes > Outcome.PENDING.value]):
            self._unusual.update(self._requests_of(unusual))
        if len(pending := ordinals[codes == Outcome.PENDING.value]):
            self._late.append(_Late((chunk.partition, result.run), result.position, self._having(pending).tobytes()))

    def _mixed_answer(self, index: int) -> Response:
        request, invalid = self.exchanges[index].head.request, self._invalid.get(index, _NONE_INVALID)
        start = int(self._ends[index]) - self._counts[index]
        own = self._codes[start : start + self._counts[index]]
        if index in self._mistyped and not self._knew_all_types():
            invalid = invalid.refuse_types(own)
        self._mistyped.discard(index)
        codes = own.tobytes()

        def having(code: int) -> list[int]:
            return (np.frombuffer(codes, np.uint8) == int(code)).nonzero()[0].tolist() if code in codes else []

        rejected, invalid_count = list(starmap(_rejection, invalid.listed)), 0
        for each in invalid.causes:
            metrics.REJECTIONS.labels(each.name).inc(each.count)
            invalid_count += each.count
        for code in (Outcome.TOO_NEW, Outcome.TOO_OLD, Outcome.LOST_ARCHIVE):
            if indexes := having(code):
                reason = self._out_of_range(code)
                metrics.REJECTIONS.labels(code.name.lower()).inc(len(indexes))
                text = partial(text_in_chunks, self._chunks, start + indexes[0])
                self._context.rejections.note(request.caller, code.name.lower(), reason, len(indexes), text)
                rejected += [Rejection(index, reason, code == Outcome.TOO_NEW) for index in indexes]
                rejected.sort(key=attrgetter("index"))
        answer = Answer(
            codes.count(Outcome.SAVED) - invalid_count,
            having(Outcome.PENDING),
            having(Outcome.REFUSED),
            having(_UNCONFIRMED),
            rejected,
            self._receipt(each.requests[index] for each in self._late),
        )
        answer.mark = self._current_mark() if answer.saved or answer.pending else None
        if (answer.refused or answer.unconfirmed) and (date := request.headers.get("date")):
            self._context.note_date(date)
        _count_outcomes(answer, invalid_count - len(invalid.listed) + len(rejected))
        response = answer.response(bool(self._have_moved))
        response = invalid.added_to(response) if invalid.written else response
        is_forgiven = request.flag("lenient") and not invalid.hide_events(answer.saved + len(answer.pending))
        if response.status == HTTPStatus.UNPROCESSABLE_ENTITY and is_forgiven:
            response.status = HTTPStatus.ACCEPTED if answer.pending else HTTPStatus.OK
        return response

    def _out_of_range(self, code: Outcome) -> str:
        if code == Outcome.LOST_ARCHIVE:
            return "time lies among minutes whose archive was lost, so the event can't be told from a duplicate"
        clock = f"the cluster's clock, {times.format_time(self._log_time)}"
        if code == Outcome.TOO_NEW:
            ahead = times.format_duration(self._context.settings.ahead_ms)
            return f"time is in the future, more than {ahead} ahead of {clock}; check the sender's clock"
        return (
            f"time is older than retention has kept: history now reaches back {times.format_duration(self._kept_ms)} "
            f"from {clock}; it can no longer be counted, since raising retention brings no expired minute back"
        )


def _count_outcomes(answer: Answer, rejected: int) -> None:
    counts = answer.saved, len(answer.pending), len(answer.refused), len(answer.unconfirmed), rejected
    for counter, count in zip(_OUTCOMES.values(), counts, strict=True):
        if count:
            counter.inc(count)
