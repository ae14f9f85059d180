"""Sends a Kafka topic's events to a cluster, and commits an offset only once all before it is durable.

Each of Kafka's partitions is in one request at a time, which keeps the order of its offsets. What arrives meanwhile
piles up for the next, so a slow cluster gets fewer and larger requests. Messages after the committed offset are read
again after a crash or a rebalance. Their events then count as duplicates.

Events that the cluster doesn't take wait apart, with the later ones of their advertisers, and have requests of their
own. The others go on, though their offsets can't be committed meanwhile.

Each commit carries the marks of the events before it. If the cluster has lost one, the partition is rewound.
"""

import asyncio
import time
from bisect import bisect_right
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
from confluent_kafka import Message
from numpy.typing import NDArray
from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from kestrel.client.backoff import Backoff
from kestrel.client.delivery import Parcel, Rejection
from kestrel.client.errors import may_pass
from kestrel.client.tasks import task_group
from kestrel.client.transport import Transport
from kestrel.client.witness import Witness, read_marks
from kestrel.errors import Invalid, KestrelError
from kestrel.limits import EVENTS_IN_BODY, MIB
from kestrel.loading.collisions import Collisions, Keyed
from kestrel.loading.deferring import DeferredEvents
from kestrel.loading.formats import Formats
from kestrel.loading.kafka import Commit, Partition, Stretch, Topic
from kestrel.loading.loader import BODY_BYTES
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import with_measured_fields
from kestrel.loading.messages import texts_in, to_events
from kestrel.loading.offsets import UNREADABLE_MESSAGES, Offsets
from kestrel.loading.refused import Refused
from kestrel.loading.rejects import Rejects
from kestrel.loading.rows import Events, Integers, Reject, view_of
from kestrel.loading.wanted import SEARCHED_MESSAGES, Gate

PILED_BYTES = 64 * MIB
"""Reading pauses once the messages that wait take about this much memory."""
REFUSED_BYTES = 256 * MIB
"""And once the refused events take this much."""
RETRY_LOOK_S = 0.05
LINE_END_S = 1.0
"""The longest that a request waits for an advertiser's last refused events, rather than add to them."""
LEARN_EVERY_S = 1.0
_OBJECT_BYTES = 200
PAUSE_AFTER_S = 1.0
"""Pausing drops what was fetched ahead, so a short wait for the cluster is sat out instead."""
COMMIT_EVERY_S = 1.0
LAST_SENDS_S = 10.0
_OUT_OF_RANGE = "time is older than retention", "time lies among minutes"
"""Such events were read well. A topic may begin with any number of them."""
_FIRST_MARK = ", where this group's marks begin. If it had read earlier messages, those may be lost too"


@dataclass
class Totals:
    messages: int = 0
    saved: int = 0
    pending: int = 0
    rejected: int = 0
    skipped: int = 0
    """Offsets that Kafka deleted before they were read."""
    rewound: int = 0
    """Offsets that are read again, since the cluster had lost their events."""
    retried: int = 0
    """Rejected events that the cluster has taken after all."""
    differing: int = 0
    """Events that don't count, since another event has their id."""
    uncompared: int = 0
    """Events that were not checked for that."""


@dataclass(slots=True)
class _Span:
    """Messages of one partition whose offsets are committed together."""

    partition: Partition
    generation: int
    following: int
    messages: int
    refused: int = 0
    """How many of their events wait for another try."""
    has_valid: NDArray[np.bool_] = field(default_factory=lambda: np.zeros(0, np.bool_))
    has_invalid: NDArray[np.bool_] = field(default_factory=lambda: np.zeros(0, np.bool_))
    """For each message of its stretch, whether it has such an event."""
    keyed: list[Keyed] = field(default_factory=list)


class _Origin(NamedTuple):
    span: _Span
    offset: int
    message: Message | None = None
    """None for an event that is held, since its message may be a thousand times as large."""


@dataclass
class _Piece:
    """Events of one partition, which fit in one request."""

    span: _Span
    ndjson: memoryview
    stretch: Stretch
    sources: Integers
    """For each event, the index of its message in the stretch."""
    ends_stretch: bool = False
    memory: int = 0
    """The last piece of a stretch stands for all of it."""


def _origin(pieces: list[_Piece], edges: list[int], index: int) -> _Origin:
    """Of an event in the request that these pieces make."""
    piece = pieces[at := bisect_right(edges, index) - 1]
    message = piece.stretch.messages[piece.sources[index - edges[at]]]
    return _Origin(piece.span, message.offset() or 0, message)


def _hold_back(pieces: list[_Piece], edges: list[int], index: int) -> _Origin:
    """The same for an event that must wait, which keeps its offset from being committed."""
    origin = _origin(pieces, edges, index)
    origin.span.refused += 1
    return origin._replace(message=None)


def _is_invalid(rejection: Rejection) -> bool:
    return not (rejection.temporary or rejection.reason.startswith(_OUT_OF_RANGE))


def _note_validity(pieces: list[_Piece], edges: list[int], parcel: Parcel) -> None:
    """Once a request's answer has come. A busy gateway refuses events unread."""
    invalid = {each.index or 0 for each in parcel.delivery.rejected if _is_invalid(each)}
    invalid.update(index for index, event in zip(parcel.indexes, parcel.unsent(), strict=True) if event[:1] != b"{")
    is_invalid = np.zeros(edges[-1], np.bool_)
    is_invalid[list(invalid)] = True
    for piece, (start, end) in zip(pieces, pairwise(edges), strict=True):
        piece.span.has_invalid[piece.sources[is_invalid[start:end]]] = True
        piece.span.has_valid[piece.sources[~is_invalid[start:end]]] = True


def message_names(cluster: str, stretches: list[tuple[Partition, Stretch]]) -> list[str]:
    """For made ids, so they must never change. A message's time and value tell a recreated topic's apart."""
    names = []
    for key, stretch in stretches:
        seed = xxh3_64_intdigest(f"{cluster} {key.topic}".encode())
        for message in stretch.messages:
            digest = xxh3_64_hexdigest(b"%d %b" % (message.timestamp()[1], message.value() or b""), seed)
            names.append(f"{digest}-{key.number}-{message.offset()}")
    return names


def _fits(piece: _Piece, size: int, count: int) -> bool:
    """Into a request that has this many bytes and events."""
    return size + len(piece.ndjson) <= BODY_BYTES and count + len(piece.sources) <= EVENTS_IN_BODY


class Relay:
    def __init__(
        self,
        topic: Topic,
        transport: Transport,
        mapping: Mapping,
        rejects: Rejects,
        concurrency: int,
        warn: Callable[[str], None],
        formats: Formats | None = None,
    ) -> None:
        self.totals = Totals()
        self.paused = False
        self.gate = Gate(mapping)
        self._topic, self._transport, self._mapping, self._rejects = topic, transport, mapping, rejects
        self._concurrency, self._warn, self._formats = concurrency, warn, formats or Formats()
        self._lacks_fields = self._needs_fields = mapping.may_drop_keys or self._formats.may_be_binary
        """Flags must not drop a key that a sum or view reads, nor Protobuf invent its 0, so messages wait for those."""
        self._piles: dict[Partition, deque[_Piece]] = {}
        """None is empty, and the one that has waited longest is first."""
        self._piled_bytes = 0
        self._sending: dict[Parcel, set[Partition]] = {}
        self._refused = Refused[_Origin]()
        self._obstacle = ""
        self._spans: dict[Partition, deque[_Span]] = {}
        """Those that have been sent, from the first with a refused event."""
        self._changed = asyncio.Condition()
        self._offsets: dict[Partition, Offsets] = {}
        self._committing = asyncio.Lock()
        self._witness, self._deferring = Witness(transport), DeferredEvents(transport, rejects.path, topic.group)
        self._collisions = Collisions(transport, mapping, rejects)
        self._unreadable: Invalid | None = None
        self._last_rejected: Message | None = None

    @property
    def obstacle(self) -> str:
        """Why a request has had to be sent again."""
        is_held_up = self._lacks_fields or self._refused or any(parcel.obstacle for parcel in self._sending)
        return self._obstacle if is_held_up else ""

    @property
    def is_held_up(self) -> bool:
        """Whether events that the cluster has not refused must wait too."""
        return self.paused or self._lacks_fields or any(each.obstacle and not each.answered for each in self._sending)

    def _is_idle(self) -> bool:
        return not (self._piles or self._sending or self._refused)

    async def run(self, stop: asyncio.Event) -> None:
        try:
            self._deferring.resume()
            async with task_group() as tasks:
                work = [
                    self._keep_committing,
                    self._keep_checking,
                    self._collisions.keep_comparing,
                    *[self._keep_sending, self._keep_retrying] * self._concurrency,
                ]
                helpers = [tasks.create_task(each()) for each in (self._keep_learning, *work)]
                error = await self._read(stop)
                await self._until(self._is_idle, LAST_SENDS_S)
                for task in helpers:
                    task.cancel()
            await self._commit()
            with suppress(TimeoutError):
                await asyncio.wait_for(self._collisions.compare(), LAST_SENDS_S)
        finally:
            self._collisions.give_up()
            try:
                await self._commit()
            finally:
                await self._deferring.close()
        error = error or self._unreadable
        if error and (any(each.is_due for each in self._current().values()) or not self._is_idle()):
            raise Invalid(f"{error}. Earlier messages are not committed either, so first run this again")
        if error:
            raise error

    async def _keep_learning(self) -> None:
        while self._needs_fields:
            try:
                self._mapping = await with_measured_fields(self._mapping, self._transport, LEARN_EVERY_S)
                self._lacks_fields = False
            except (KestrelError, OSError) as error:
                if not may_pass(error):
                    raise
                self._obstacle = f"can't read /v1/measured-fields: {error}"
            await asyncio.sleep(LEARN_EVERY_S)

    async def _until(self, condition: Callable[[], object], timeout: float | None = None) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout), self._changed:
                await self._changed.wait_for(condition)

    async def _announce(self) -> None:
        async with self._changed:
            self._changed.notify_all()

    def _has_room(self) -> bool:
        return self._piled_bytes < PILED_BYTES and self._refused.memory < REFUSED_BYTES

    async def _read(self, stop: asyncio.Event) -> Invalid | None:
        """Returns why it can't go on, if so. What it has read until then is still to be sent."""
        held: list[tuple[Partition, Stretch]] = []
        error = None
        while not (stop.is_set() or error or self._unreadable):
            if not self.paused:
                await self._until(self._has_room, PAUSE_AFTER_S)
            lacks_cluster = bool(held) and self._mapping.make_ids and self._topic.cluster is None
            self.paused = lacks_cluster or (bool(held) and self._lacks_fields) or not self._has_room()
            stretches = await self._topic.poll(self.paused)
            error = await self._formats.decode(stretches) or self._topic.unreadable
            # A committed offset is what shows a later deletion, also if the cluster takes nothing until then.
            for key, each in stretches.items():
                if each.began_at >= 0:
                    self._offsets[key] = Offsets(each.generation, each.began_at)
            self.gate.add(texts_in(value for each in stretches.values() for value in each.values))
            if self.gate.searched >= SEARCHED_MESSAGES and all(
                each.has_earlier_spans for each in self._current().values()
            ):
                self.gate.check(f"event among {self.gate.searched:,}")
            held += stretches.items()
            if held and self._mapping.make_ids and self._topic.cluster is None:
                await self._topic.learn_cluster(held[0][0].topic)
                if self._topic.cluster is None:
                    continue
            if held and not (self.gate.reason or self._lacks_fields):
                self._pile(*await asyncio.to_thread(self._convert, held))
                held = []
                await self._announce()
        if error and any(stretch.messages for _, stretch in held):
            remedy = f"it was {self.gate.reason}, so first run it without the flags that need such a key"
            first = remedy if self.gate.reason else "first run this again"
            return Invalid(f"{error}. Earlier messages are not committed either: {first}")
        return error

    def _convert(self, stretches: list[tuple[Partition, Stretch]]) -> tuple[list[_Piece], list[tuple[_Origin, str]]]:
        """All partitions in one call, since a call costs as much as some hundred messages."""
        messages = [message for _, stretch in stretches for message in stretch.messages]
        values = [value for _, stretch in stretches for value in stretch.values]
        names = message_names(self._topic.cluster or "", stretches) if self._mapping.make_ids else []
        is_unset = partial(self._formats.is_unset, messages) if self._formats.parsers else None
        events = to_events(values, self._mapping, names, is_unset)
        edges = [0, *accumulate(len(stretch.messages) for _, stretch in stretches)]
        pieces, spans, found = [], [], [*events.rejects]
        starts = events.lines.searchsorted(edges)
        for (key, stretch), (first, end), (low, high) in zip(stretches, pairwise(edges), pairwise(starts), strict=True):
            own = Events(events.lines[low:high] - first, events.json[low:high])
            batches = [*own.batches(BODY_BYTES)] or [slice(0)]
            spans.append(span := _Span(key, stretch.generation, stretch.following, len(stretch.messages)))
            span.has_valid, span.has_invalid = np.zeros((2, span.messages), np.bool_)
            pieces += [_Piece(span, view_of(own.json[each]), stretch, own.lines[each]) for each in batches]
            pieces[-1].ends_stretch = True
            pieces[-1].memory = own.json.nbytes + sum(map(len, values[first:end])) + (end - first + 5) * _OBJECT_BYTES
            found += [Reject(first + index, reason, "") for index, reason in stretch.flaws.items()]
        offsets = np.array([message.offset() for message in messages], np.int64)
        for span, keyed in zip(spans, self._collisions.keyed(events, offsets[events.lines], starts), strict=True):
            span.keyed = keyed
        owners = np.searchsorted(edges, [reject.line for reject in found], "right") - 1
        rejects = []
        for owner, reject in zip(owners.tolist(), found, strict=True):
            spans[owner].has_invalid[reject.line - edges[owner]] = True
            rejects.append((_Origin(spans[owner], int(offsets[reject.line]), messages[reject.line]), reject.reason))
        return pieces, rejects

    def _pile(self, pieces: list[_Piece], rejects: list[tuple[_Origin, str]]) -> None:
        for each in rejects:
            self._reject(*each)
        for piece in pieces:
            self._piles.setdefault(piece.span.partition, deque()).append(piece)
            self._piled_bytes += piece.memory

    def _ready(self) -> list[Partition]:
        busy = set().union(*self._sending.values())
        return [key for key in self._piles if key not in busy]

    def _take(self) -> list[_Piece]:
        """The pieces of one request."""
        pieces: list[_Piece] = []
        size = count = 0
        for key in self._ready():
            pile, before = self._piles[key], len(pieces)
            while pile and (not pieces or _fits(pile[0], size, count)):
                pieces.append(piece := pile.popleft())
                size, count = size + len(piece.ndjson), count + len(piece.sources)
            if len(pieces) > before:
                del self._piles[key]
                self._piles |= {key: pile} if pile else {}
        self._piled_bytes -= sum(piece.memory for piece in pieces)
        return pieces

    async def _keep_sending(self) -> None:
        while True:
            await self._until(self._ready)
            pieces = self._take()
            edges = [0, *accumulate(len(piece.sources) for piece in pieces)]
            hold_back = partial(_hold_back, pieces, edges)
            parcel = Parcel(b"".join(piece.ndjson for piece in pieces), edges[-1])
            self._sending[parcel] = {piece.span.partition for piece in pieces}
            if self._refused:
                if have_answers := self._refused.ending(events := parcel.unsent()):
                    await self._until(have_answers, LINE_END_S)
                others = self._refused.join(events, hold_back)
                parcel.body, parcel.indexes = b"\n".join([events[index] for index in others]), others
            await self._announce()
            await self._get_answer(parcel, [each.span for each in pieces], partial(_origin, pieces, edges), True)
            _note_validity(pieces, edges, parcel)
            left = zip(parcel.unsent(), map(hold_back, parcel.indexes), strict=True)
            self._refused.add(left, time.monotonic() + (0 if parcel.is_cut_short else parcel.retry_after))
            for piece in pieces:
                if piece.ends_stretch:
                    self._count_invalid(piece.span, piece.stretch)
                    self._note_sent(piece.span)
            del self._sending[parcel]
            await self._announce()

    async def _keep_retrying(self) -> None:
        while True:
            await self._until(lambda: self._refused)
            if not (taken := self._refused.take(time.monotonic())):
                await asyncio.sleep(RETRY_LOOK_S)
                continue
            parcel, origins = Parcel.of([held.event for held in taken]), [held.origin for held in taken]
            await self._get_answer(parcel, [each.span for each in origins], origins.__getitem__)
            ended = self._refused.settle(taken, parcel.indexes, time.monotonic(), parcel.retry_after, parcel.timed_out)
            for held in ended:
                held.origin.span.refused -= 1
            for partition in {held.origin.span.partition for held in ended}:
                self._advance(partition)
            await self._announce()

    async def _get_answer(
        self, parcel: Parcel, spans: list[_Span], origin_of: Callable[[int], _Origin], hurried: bool = False
    ) -> None:
        """Tries until a gateway names each event's outcome. The parcel keeps those that were not taken."""
        backoff, sent_at = Backoff(), time.monotonic()
        while parcel.indexes and not parcel.answered:
            await parcel.attempt(self._transport, patient=True, hurried=hurried)
            if parcel.obstacle:
                self._obstacle = str(parcel.obstacle)
                if not parcel.answered:
                    await self._transport.pause(parcel.obstacle, backoff, parcel.retry_after)
        for rejection in parcel.delivery.rejected:
            self._reject(origin_of(rejection.index or 0), rejection.reason, rejection.event)
        self._deferring.add([each.event for each in parcel.delivery.rejected if each.temporary])
        if seen := read_marks(parcel.marks):
            self._witness.note(seen, sent_at)
            for span in {(each.partition, each.generation): each for each in spans}.values():
                if offsets := self._offsets_of(span):
                    offsets.note(seen)
        self.totals.saved += parcel.delivery.saved
        self.totals.pending += parcel.delivery.pending

    def _count_invalid(self, span: _Span, stretch: Stretch) -> None:
        """Many messages in a row without a valid event mean wrong flags or another format, so they must stay unread."""
        if (offsets := self._offsets_of(span)) is None:
            return
        if span.has_invalid.any():
            for message, has_valid, has_invalid in zip(stretch.messages, span.has_valid, span.has_invalid, strict=True):
                if has_valid:
                    offsets.note_valid()
                elif has_invalid:
                    offsets.note_invalid(message.offset() or 0)
        elif span.has_valid.any():
            offsets.note_valid()
        if offsets.is_unreadable and not self._unreadable:
            self._unreadable = Invalid(
                f"none of {UNREADABLE_MESSAGES:,} messages in a row, from offset {offsets.invalid_from} of "
                f"{span.partition}, has a valid event, so they are not committed; {self._rejects.path} says why. "
                "Avro or Protobuf needs --schema-registry or --proto. Mend the flags, or produce their events again "
                "and move the group's offset past them"
            )

    def _offsets_of(self, span: _Span) -> Offsets | None:
        offsets = self._offsets.get(span.partition)
        return offsets if offsets and offsets.generation == span.generation else None

    def _current(self) -> dict[Partition, Offsets]:
        return {key: each for key, each in self._offsets.items() if self._topic.is_current(key, each.generation)}

    def _note_sent(self, span: _Span) -> None:
        spans = self._spans.setdefault(span.partition, deque())
        # They are joined, or they would pile up behind one refused event.
        if spans and not span.refused and spans[-1].generation == span.generation:
            spans[-1].following, spans[-1].messages = span.following, spans[-1].messages + span.messages
            self._collisions.add(str(span.partition), span.keyed)
        else:
            spans.append(span)
        self._advance(span.partition)

    def _advance(self, partition: Partition) -> None:
        spans = self._spans.get(partition)
        while spans and not spans[0].refused:
            self.totals.messages += (span := spans.popleft()).messages
            self._collisions.add(str(partition), span.keyed)
            if offsets := self._offsets_of(span):
                offsets.durable = span.following

    def _reject(self, origin: _Origin, reason: str, event: bytes = b"") -> None:
        """A message may hold thousands of events. Its content goes with the first of those rejected in a row."""
        content = event.decode(errors="backslashreplace")
        if (message := origin.message) is not None:
            is_repeat, self._last_rejected = message is self._last_rejected, message
            content = "" if is_repeat else self._formats.content(message.value() or b"")
        self._rejects.add(str(origin.span.partition), [Reject(origin.offset, reason, content)])
        self.totals.rejected += 1

    async def _keep_committing(self) -> None:
        while True:
            await self._commit()  # At once, to learn whether the group is new before another member commits.
            await asyncio.sleep(COMMIT_EVERY_S)

    async def _commit(self) -> None:
        """A commit erases the evidence that messages were deleted unread, so it waits until that is recorded."""
        async with self._committing:
            self.totals.retried = self._deferring.taken
            self.totals.differing, self.totals.uncompared = self._collisions.differing, self._collisions.uncompared
            await self._take_earlier_marks()
            due = {key: each for key, each in self._current().items() if each.is_due}
            commits = {key: self._commit_for(each) for key, each in due.items() if each.has_earlier_spans}
            for key in commits:
                due[key].committed = None
            if not await self._report_deleted() or not commits:
                return
            await asyncio.to_thread(self._rejects.sync)
            if await self._deferring.sync() and await self._topic.commit(commits):
                for key, commit in commits.items():
                    due[key].committed = commit.offset

    def _commit_for(self, offsets: Offsets) -> Commit:
        room = self._topic.metadata_bytes - len(self.gate.noted_in("{}"))
        metadata = self.gate.noted_in(offsets.metadata(self._witness.settled, room))
        return Commit(offsets.generation, offsets.committable, metadata)

    async def _take_earlier_marks(self) -> None:
        if new := {key: each for key, each in self._current().items() if not each.has_earlier_spans}:
            for key, metadata in (await self._topic.metadata(new)).items():
                new[key].take_earlier(metadata)
                self.gate.take_earlier(metadata)
                self._witness.ask_soon()

    async def _report_deleted(self) -> bool:
        """False if the brokers can't say yet."""
        deleted = await self._topic.find_deleted()
        for partition, lost in deleted or ():
            reason = f"Kafka deleted the offsets {lost.start:,} to {lost[-1]:,} before they were read"
            self._rejects.add(str(partition), [Reject(lost.start, reason, "")])
            self._warn(f"{partition}: {reason}, so up to {len(lost):,} messages are not counted; raise its retention")
            self.totals.skipped += len(lost)
        return deleted is not None

    async def _keep_checking(self) -> None:
        while True:
            if self._witness.is_due:
                spans = [marks for each in self._current().values() for _, marks in each.spans]
                if lost := await self._witness.find_lost(spans):
                    async with self._committing:
                        await self._rewind(lost)
            await asyncio.sleep(RETRY_LOOK_S)

    async def _rewind(self, lost: set[str]) -> None:
        """If one fails, its marks stay, and the next check finds them again."""
        if not await self._report_deleted():
            return
        for key, offsets in self._current().items():
            before = offsets.without(lost) if offsets.has_earlier_spans else None
            if before and await self._topic.rewind(key, self._commit_for(before)):
                self.totals.rewound += offsets.durable - before.durable
                self._warn(
                    f"{key}: the cluster has lost events that it had acknowledged; going back from offset "
                    f"{offsets.durable:,} to {before.durable:,}" + ("" if before.spans else _FIRST_MARK)
                )
