"""A gateway's sample of what it rejected: who sent what, when and why. It is bounded, and outlasts restarts."""

import asyncio
import logging
import os
import re
import time
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import chain, islice, zip_longest
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from kestrel import limits, metrics
from kestrel.counting.columns import TEXT_FIELDS, Columns
from kestrel.counting.decode import Body, Chunk
from kestrel.counting.types import TYPE_NAME
from kestrel.errors import KestrelError, Overloaded
from kestrel.http.messages import Caller
from kestrel.storage.disk import sync_path

log = logging.getLogger(__name__)

SENDERS_FOR_A_CAUSE = 10
TEXT_BYTES = limits.KIB
SEARCHED_BYTES = limits.MIB
"""An event that lies further into a body is sampled without its text."""
KEPT = timedelta(days=7)
_AGAIN = timedelta(seconds=10)
"""A sender's sample of a cause is not replaced sooner."""
_PER_TICK = 2 * SENDERS_FOR_A_CAUSE
"""Of each cause, so that a flood of one hides no other."""
_TICK_S = 2.0
_LATELY_TICKS = 150
_LINE = re.compile(rb"(?m)^(?:[^\S\n]|\xef\xbb\xbf)*+([^\n]+)")
_ARRAY = re.compile(rb"\s*\[")
_UNKNOWN_TYPE = re.compile(rf'type "(?:{TYPE_NAME.pattern}|[a-z0-9_]*\\u00[3567][\w\\]*(?:\.\.\.)?)" is unknown')
"""The reason quotes the name as it was sent. With escapes, a legal one may be too long to be quoted whole."""
_CAUSES = {field: field for field in (*TEXT_FIELDS, "type", "time")} | {"the": "size"}


class Sample(Struct, frozen=True):
    """One request's events that had this cause, with the first of them."""

    time: datetime
    cause: str
    reason: str
    address: str
    forwarded_for: str
    token: str
    rejected: int | None
    """None if the request failed as a whole."""
    text: str

    @property
    def caller(self) -> Caller:
        return Caller(self.address, self.forwarded_for, self.token)


class Lately(Struct, frozen=True):
    """Over the last five minutes."""

    events: int
    rejected: int
    failed_requests: int


@dataclass(slots=True)
class Cause:
    """The events of one request that are invalid for one kind of reason. `index` and `reason` are the first one's."""

    name: str
    index: int
    reason: str
    count: int = 0
    run_together: bool = False
    """Some line has more than one value."""
    may_be_added: bool = False
    """Some event has an unknown type whose name is legal."""


class _File(Struct):
    format: Literal[1]
    samples: list[Sample]


class Rejections:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._samples: dict[str, dict[Caller, Sample]] = {}
        """By cause, the oldest first."""
        self._taken: dict[str, int] = {}
        self._unsaved = False
        self._totals = deque([_totals()], _LATELY_TICKS)
        try:
            stored = msgspec.json.decode(path.read_bytes(), type=_File).samples if path.exists() else []
        except (OSError, msgspec.DecodeError) as error:
            log.warning("the sample of rejections starts anew, since %s can't be read: %s", path, error)
            stored = []
        for sample in reversed(stored):
            self._keep(sample)
        self._before_start = stored

    def samples(self, most: int | None = None) -> list[Sample]:
        """The newest of each cause first, then the second newest of each, and so on."""
        rounds = zip_longest(*(reversed(senders.values()) for senders in self._samples.values()))
        return [*islice(filter(None, chain.from_iterable(rounds)), most)]

    def lately(self) -> Lately:
        """Of the time before a restart, it knows only what was sampled."""
        events, rejected, failed = (now - then for now, then in zip(_totals(), self._totals[0], strict=True))
        since = datetime.now(UTC) - timedelta(seconds=_LATELY_TICKS * _TICK_S)
        sampled = [sample.rejected for sample in self._before_start if sample.time > since]
        lost = sum(filter(None, sampled))
        return Lately(events + lost, rejected + lost, failed + sampled.count(None))

    def note(self, caller: Caller, cause: str, reason: str, rejected: int | None, text: Callable[[], str]) -> None:
        """`text` is called only for the few that are kept."""
        now, known = datetime.now(UTC), self._samples.get(cause, {}).get(caller)
        if (known is None or abs(now - known.time) > _AGAIN) and self._taken.get(cause, 0) < _PER_TICK:
            self._taken[cause] = self._taken.get(cause, 0) + 1
            self._keep(Sample(now, cause, _printable(reason), *caller, rejected, text()))
            self._unsaved = True

    def note_invalid(self, caller: Caller, causes: Iterable[Cause], body: Body, array: bool, events: int) -> None:
        """Samples each cause in one request. It reads only the first `SEARCHED_BYTES` of the unzipped body."""
        for cause in causes:
            text = partial(text_in_body, body, array, events, cause.index)
            self.note(caller, cause.name, cause.reason, cause.count, text)

    def note_failure(self, caller: Caller, error: KestrelError, body: Body = b"") -> None:
        """A request that was only asked to come again has lost nothing."""
        if not isinstance(error, Overloaded) and error.status < 500:
            metrics.FAILED_REQUESTS.labels(error.status).inc()
            self.note(caller, f"status {error.status}", str(error), None, lambda: _shown(body))

    async def run(self) -> None:
        try:
            while True:
                await asyncio.sleep(_TICK_S)
                self._taken.clear()
                self._totals.append(_totals())
                self._expire(datetime.now(UTC) - KEPT)
                if self._unsaved:
                    self._unsaved, began = False, time.monotonic()
                    await asyncio.to_thread(self._save, self.samples())
                    await asyncio.sleep(10 * (time.monotonic() - began))  # A slow disk has the log to write.
        finally:
            if self._unsaved:
                self._save(self.samples())

    def _keep(self, sample: Sample) -> None:
        senders, caller = self._samples.setdefault(sample.cause, {}), sample.caller
        senders.pop(caller, None)
        senders[caller] = sample
        if len(senders) > SENDERS_FOR_A_CAUSE:
            del senders[next(iter(senders))]

    def _expire(self, before: datetime) -> None:
        for senders in self._samples.values():
            for caller in [caller for caller, sample in senders.items() if sample.time < before]:
                del senders[caller]
                self._unsaved = True

    def _save(self, samples: list[Sample]) -> None:
        draft = self._path.with_suffix(".part")
        try:
            draft.touch(0o600)
            draft.write_bytes(msgspec.json.encode(_File(1, samples)))
            sync_path(draft)
            os.replace(draft, self._path)
        except OSError as error:
            log.warning("the sample of rejections could not be saved: %s", error)


def cause_of(reason: str) -> str:
    """By the reason's first word. The rest may quote the event, so it can't be a label."""
    return _CAUSES.get(reason.partition(" ")[0], "syntax")


def may_be_added(reason: str) -> bool:
    """Whether the event is invalid for a type that a cluster could have."""
    return bool(_UNKNOWN_TYPE.match(reason))


def causes_of(invalid: Iterable[tuple[int, str]]) -> list[Cause]:
    """Groups a request's invalid events, given as (index, reason) in order. There are at most a dozen causes."""
    causes: dict[str, Cause] = {}
    for index, reason in invalid:
        if (name := cause_of(reason)) not in causes:
            causes[name] = Cause(name, index, reason)
        causes[name].count += 1
        causes[name].run_together |= reason.startswith("more follows")
        if name == "type" and not causes[name].may_be_added:
            causes[name].may_be_added = may_be_added(reason)
    return [*causes.values()]


def text_in_body(body: Body, array: bool, events: int, index: int) -> str:
    """An event as it was sent, or nothing if it can't be found cheaply."""
    start = bytes(body[:SEARCHED_BYTES]).removeprefix(b"\xef\xbb\xbf")
    if array and _ARRAY.match(start):
        try:
            return _shown(memoryview(msgspec.json.decode(start, type=list[msgspec.Raw])[index]))
        except (msgspec.DecodeError, RecursionError, IndexError):
            return ""
    line = next(islice(_LINE.finditer(start), index, None), None)
    return _shown(start if events == 1 else line[1] if line else b"")


def text_in_chunks(chunks: list[Chunk], ordinal: int) -> str:
    """A valid event, as it was read."""
    for chunk in chunks:
        if (found := chunk.ordinals == ordinal).any():
            (event,) = Columns.from_rows(chunk.rows).take(found).to_arrow().to_pylist()
            return _shown(msgspec.json.encode({name: value for name, value in event.items() if value is not None}))
    return ""


def _shown(text: Body) -> str:
    return str(text[:TEXT_BYTES], "utf-8", "replace").strip() + "…" * (len(text) > TEXT_BYTES)


def _printable(reason: str) -> str:
    return _shown(reason.encode(errors="replace"))


def _totals() -> tuple[int, int, int]:
    events = metrics.by_label(metrics.EVENTS)
    decided = sum(events.get(outcome, 0) for outcome in ("saved", "pending", "rejected"))
    return decided, events.get("rejected", 0), sum(metrics.by_label(metrics.FAILED_REQUESTS).values())
