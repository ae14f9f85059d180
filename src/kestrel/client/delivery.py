"""Gets events into the log: posts a body, and sends again only what was refused or unconfirmed, byte for byte."""

import math
import time
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import msgspec

from kestrel.client.backoff import Backoff
from kestrel.client.errors import TooLarge, Undelivered, may_pass
from kestrel.client.pieces import PieceSize
from kestrel.client.resting import advertiser_of
from kestrel.client.transport import Request, Transport
from kestrel.errors import Invalid, KestrelError, Overloaded, Unavailable, Unconfirmed, Unreachable

Event = Mapping[str, Any] | bytes
"""Bytes are an event's JSON, as `Undelivered` and `Rejection` hold it."""

_BINARY = (bytes, bytearray, memoryview)
_FIELDS = {"id", "type", "advertiser", "campaign", "time", "user", "ip", "user_agent", "publisher", "server"}


@dataclass(frozen=True)
class Rejection:
    event: bytes
    """The event's JSON, as it was sent."""
    reason: str
    index: int | None = None
    """Its place among the events given to `send`. A sender's events have none."""
    temporary: bool = False
    """The cluster may accept the same event later: its time will come, or its type may be added."""


@dataclass
class Delivery:
    """What became of some events. Each is in exactly one of `saved`, `pending` and `rejected`."""

    saved: int = 0
    rejected: list[Rejection] = field(default_factory=list)
    receipts: list[tuple[str, int]] = field(default_factory=list)
    """Each receipt, with the number of pending events that it stands for."""

    @property
    def pending(self) -> int:
        return sum(count for _, count in self.receipts)


def encode_event(event: Event) -> bytes:
    try:
        if isinstance(event, bytes):
            if not (line := msgspec.json.format(event, indent=-1)).startswith(b"{"):
                raise ValueError("these bytes are not a JSON object")
            return line
        members = event if isinstance(event, dict) else dict(event)
        for name, value in members.items():
            if isinstance(name, _BINARY) or isinstance(value, _BINARY):
                if isinstance(name, _BINARY) or name in _FIELDS:
                    raise Invalid(f"the field {name!r} is given in bytes; decode them to text")
                with suppress(UnicodeDecodeError):  # As Base64, text would miss its sum or view.
                    members = {**members, name: bytes(value).decode()}
        line = msgspec.json.encode(members)
        return msgspec.json.format(line, indent=-1) if b"\n" in line else line  # A `msgspec.Raw` is copied as it is.
    except (TypeError, ValueError, RecursionError, msgspec.DecodeError) as error:
        raise Invalid(f"an event must be a mapping of values that JSON can hold: {error}") from error


def refuse_bytes(value: object) -> None:
    """JSON would hold them as base64, which is another name."""
    if isinstance(value, _BINARY):
        raise Invalid(f"{value!r} is given in bytes; decode them to text")
    if isinstance(value, Mapping | list | tuple | set | frozenset):
        for each in value.items() if isinstance(value, Mapping) else value:
            refuse_bytes(each)


class _Reason(msgspec.Struct):
    index: int
    reason: str
    temporary: bool = False


class _Outcomes(msgspec.Struct):
    saved: int
    pending: list[int]
    refused: list[int]
    unconfirmed: list[int]
    rejected: list[_Reason]
    receipt: str | None
    mark: str | None = None


class Parcel:
    """NDJSON without blank lines, on its way to the log. It shrinks to what still needs sending."""

    def __init__(self, body: bytes, count: int) -> None:
        self.body = body
        self.indexes: Sequence[int] = range(count)
        self.delivery = Delivery()
        self.receipted: list[Iterable[int]] = []
        """For each of the delivery's receipts, the indexes of its events. Each can be read once."""
        self.marks: list[str] = []
        self.obstacle: KestrelError | None = None
        self.retry_after = 0.0
        self.answered = False
        """Whether a gateway has named the outcome of each event."""
        self.is_cut_short = False
        """Whether the last answer came at a deadline of its own asking. That is no refusal."""
        self.in_doubt = False
        """Whether an attempt may have written events without saying so. A later one may have rejected those."""
        self.timed_out = False
        """Whether the last answer left events unconfirmed."""

    @classmethod
    def of(cls, events: Sequence[bytes]) -> "Parcel":
        return cls(b"\n".join(events), len(events))

    def unsent(self) -> list[bytes]:
        return self.body.split(b"\n")[: len(self.indexes)]

    async def deliver(self, transport: Transport, timeout: float, patient: bool = False) -> Delivery:
        """Tries until every event has its outcome, or none has gained one for `timeout` seconds.

        A body may take a leader longer than a gateway waits, as under a slow rule. It then goes in smaller pieces.
        """
        backoff, size = Backoff(timeout), PieceSize()
        while self.indexes:
            before, is_whole = len(self.indexes), size.most >= len(self.indexes)
            await self._attempt_first(size, transport, patient)
            if len(self.indexes) < before:
                backoff = Backoff(timeout)
            if self.obstacle is None:
                continue
            if await transport.pause(self.obstacle, backoff, self.retry_after):
                # A dead partition's events stay in front, and must not keep the others from being sent.
                size.most = size.most if self.timed_out else min(2 * size.most, before)
            elif not is_whole:
                size.most = before
            else:
                message = f"{len(self.indexes):,} events are not confirmed: {self.obstacle}"
                raise Undelivered(message, self.unsent()) from self.obstacle
        return self.delivery

    async def attempt_in_pieces(self, size: PieceSize, transport: Transport) -> None:
        """One patient try for each advertiser, which ends with the first piece that leaves some of its events over.

        All have a share of each piece, so that those of a dead partition keep no other from being sent.
        """
        if size.most >= len(self.indexes):
            return await self._attempt_piece(size, transport, patient=True)
        events = dict(zip(self.indexes, self.unsent(), strict=True))
        by_advertiser: dict[bytes, list[int]] = {}
        for index, event in events.items():
            by_advertiser.setdefault(advertiser_of(event), []).append(index)
        lines, left, hindrance = [*by_advertiser.values()], set[int](), None
        while lines:
            share = math.ceil(size.most / len(lines))
            self._select(events, (index for line in lines for index in line[:share]))
            self.answered = False
            await self._attempt_piece(size, transport, patient=True)
            hindrance = (self.obstacle, self.retry_after) if self.obstacle else hindrance
            left.update(self.indexes)
            for line in lines:
                if not left.isdisjoint(line[:share]):
                    left.update(line[share:])
            lines = [line[share:] for line in lines if len(line) > share and line[share] not in left]
        self._select(events, left)
        self.obstacle, self.retry_after = hindrance or (None, 0.0)

    def _select(self, events: Mapping[int, bytes], indexes: Iterable[int]) -> None:
        self.indexes = sorted(indexes)
        self.body = b"\n".join([events[index] for index in self.indexes])

    async def _attempt_first(self, size: PieceSize, transport: Transport, patient: bool) -> None:
        if (count := size.most) >= len(self.indexes):
            return await self._attempt_piece(size, transport, patient)
        events, indexes = self.unsent(), self.indexes
        self.body, self.indexes = b"\n".join(events[:count]), indexes[:count]
        try:
            await self._attempt_piece(size, transport, patient)
        finally:
            self.body = b"\n".join([*self.unsent(), *events[count:]])
            self.indexes = [*self.indexes, *indexes[count:]]

    async def _attempt_piece(self, size: PieceSize, transport: Transport, patient: bool) -> None:
        sent = len(self.indexes)
        await self.attempt(transport, patient)
        size.note(sent, len(self.indexes), self.timed_out)

    async def attempt(self, transport: Transport, patient: bool = False, hurried: bool = False) -> None:
        """One try. If anything is left over, `obstacle` says why. Raises what no retry can mend, like a bad token.

        If `patient`, an answer that suggests a wrong address is an obstacle too: a proxy may give it for a moment.
        If `hurried`, it doesn't wait for a partition that takes much longer than usual.
        """
        self.retry_after, self.is_cut_short, self.timed_out = 0.0, False, False
        try:
            await self._post(transport, transport.haste.wait if hurried else None)
        except TooLarge as error:
            await self._post_halves(transport, str(error), patient, hurried)
        except (Unavailable, Overloaded) as error:
            self.obstacle = error
            self.in_doubt |= not isinstance(error, Unreachable | Overloaded)
        except (KestrelError, OSError) as error:
            if not (patient and may_pass(error)):
                raise
            self.obstacle, self.in_doubt = Unavailable(str(error)), True

    async def _post(self, transport: Transport, wait: str | None) -> None:
        request = Request("POST", "/v1/events", {"wait": wait}, self.body, "application/x-ndjson")
        began = time.monotonic()
        try:
            reply = await transport.exchange(request)
        finally:
            self.in_doubt |= request.in_doubt
        self.retry_after = reply.retry_after
        try:
            outcomes = msgspec.json.decode(reply.body, type=_Outcomes)
        except msgspec.DecodeError:
            if not (wait and type(reply.error()) is Invalid):
                raise reply.error() from None
            transport.haste.note_unknown()
            return await self._post(transport, None)
        again = sorted(outcomes.refused + outcomes.unconfirmed)
        if outcomes.saved + len(outcomes.pending) + len(outcomes.rejected) + len(again) != len(self.indexes):
            raise Unconfirmed(f"{reply.gateway} did not give each of {len(self.indexes)} events one outcome")
        self.answered, self.is_cut_short = True, bool(wait and outcomes.unconfirmed)
        self.timed_out = bool(outcomes.unconfirmed)
        self.in_doubt |= self.timed_out
        if (outcomes.saved or outcomes.pending) and not (self.is_cut_short or request.in_doubt):
            transport.haste.note(time.monotonic() - began, is_complete=not again)
        events = self.unsent() if again or outcomes.rejected else []
        self.delivery.saved += outcomes.saved
        if outcomes.mark is not None:
            self.marks.append(outcomes.mark)
        if outcomes.receipt is not None:
            self.delivery.receipts.append((outcomes.receipt, len(outcomes.pending)))
            self.receipted.append(map(self.indexes.__getitem__, outcomes.pending))
        self.delivery.rejected += [
            Rejection(events[r.index], r.reason, self.indexes[r.index], r.temporary) for r in outcomes.rejected
        ]
        self.body = b"\n".join([events[index] for index in again])
        self.indexes = [self.indexes[index] for index in again]
        refusal = Overloaded("the cluster is overloaded or a partition has no leader; see `kestrel status`")
        self.obstacle = refusal if again else None

    async def _post_halves(self, transport: Transport, reason: str, patient: bool, hurried: bool) -> None:
        events, self.obstacle = self.unsent(), None
        if len(events) == 1:
            self.delivery.rejected.append(Rejection(events[0], reason, self.indexes[0]))
            self.body, self.indexes, self.answered = b"", [], True
            return
        halves = []
        for part in slice(len(events) // 2), slice(len(events) // 2, None):
            half = Parcel.of(events[part])
            half.indexes, half.delivery, half.receipted = self.indexes[part], self.delivery, self.receipted
            half.marks = self.marks
            await half.attempt(transport, patient, hurried)
            self.in_doubt |= half.in_doubt
            if half.obstacle is not None:
                self.obstacle, self.retry_after = half.obstacle, half.retry_after
                halves.append(half)
        self.body = b"\n".join(half.body for half in halves)
        self.indexes = [index for half in halves for index in half.indexes]
        self.answered = all(half.answered for half in halves)
        self.timed_out = any(half.timed_out for half in halves)
        self.is_cut_short = any(half.is_cut_short for half in halves)
