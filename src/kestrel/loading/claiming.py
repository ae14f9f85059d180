"""Has the cluster record the files of `--make-ids` as named sources, before any of their events is sent.

Each file is read once. Its events wait in a temporary file, so what is sent is exactly what was recorded, even if the
file changes meanwhile.
"""

import asyncio
import os
import pickle
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from tempfile import gettempdir
from time import monotonic
from typing import IO, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from kestrel.client.tasks import task_group
from kestrel.client.transport import Request, Transport
from kestrel.errors import Conflict, Invalid
from kestrel.limits import MIB
from kestrel.loading.fingerprints import Comparison, Hashed, hashed, without_rows
from kestrel.loading.rowids import numbers_in
from kestrel.loading.rows import Events, Integers
from kestrel.loading.screening import Reasons, Screen
from kestrel.loading.source import FilePart, Source, converting, read_parts
from kestrel.sources import wire
from kestrel.sources.wire import BEGUN_WITH_COPIES, SOURCES_IN_COMMAND, Answer, Claim, Fingerprint, check_name

T = TypeVar("T")
Outgoing = tuple[int, Callable[[], Events]]
"""The last line of a part, and what gives its events."""

PARTS_AT_ONCE = 4
QUESTIONS_AT_ONCE = 16
SPANS_BYTES = 4 * MIB
"""In one claim. Past that, a source has one span for all its advertisers."""
_MAY_COUNT = (
    "was rejected before, at a time for which the cluster has no record of sources, so it may count under another id. "
    "If it does not, import it in a new file with an --id-salt of its own"
)


def source_names(name: str, files: Sequence[str]) -> list[str]:
    """Of several files, each is `NAME/FILE`. FILE has its folder only if two files have one name."""
    if len(files) > SOURCES_IN_COMMAND:
        raise Invalid(f"--make-ids takes up to {SOURCES_IN_COMMAND:,} files in one command")
    check_name(name)
    paths = [Path(file.encode(errors="backslashreplace").decode()) for file in files]
    uses = Counter(path.name for path in paths)
    names = [check_name(f"{name}/{path.name if uses[path.name] == 1 else path}") for path in paths if len(paths) > 1]
    if twice := [path for path, count in Counter(paths).items() if count > 1]:
        raise Invalid(f"{twice[0]} is named twice; name each file once")
    return names or [name]


class Spool:
    """Values in a temporary file."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file

    def keep(self, value: T) -> Callable[[], T]:
        """Returns what reads it back, on any thread."""
        offset, length = self._file.tell(), len(raw := pickle.dumps(value))
        try:
            size = self._file.write(pa.compress(raw, "zstd"))
            self._file.flush()
        except OSError as error:
            with suppress(OSError):  # Closing it later would try to write the rest again.
                self._file.close()
            raise Invalid(f"can't keep the events in {gettempdir()}: {error.strerror}; set TMPDIR") from error
        return lambda: pickle.loads(pa.decompress(os.pread(self._file.fileno(), size, offset), length, "zstd"))


class Claimant:
    def __init__(
        self, transport: Transport, screen: Screen, spool: Spool, apart_from: Sequence[str], count_again: bool
    ) -> None:
        self._transport, self._screen, self._call = transport, screen, screen.call
        self._spool, self._apart_from, self._count_again = spool, [*apart_from], count_again
        self._parts: dict[Source, list[Outgoing]] = {}
        self._answered_at = 0.0
        self._recorded = Claim({})
        self._new_rows: dict[Source, list[Callable[[], list[np.ndarray]]]] = {}
        """Each reads the arguments of `without_rows` for one part."""
        self._rejected = defaultdict[Source, list[Integers]](list)

    async def claim(self, sources: dict[str, Source], from_line: int) -> None:
        """Raises unless the cluster has recorded them all, each under its name."""
        run = os.urandom(8)
        while True:
            claim, room = Claim({}, apart_from=self._apart_from, run=run), SPANS_BYTES
            answers = await self._ask(sources)
            self._answered_at = monotonic()
            for index, (name, source) in enumerate(sources.items()):
                found, comparison = await self._read(name, source, answers[name], index == 0 and from_line > 1)
                if comparison.new_times:
                    claim.new_times[name] = comparison.new_times
                if found:
                    claim.sources[name] = found if len(found.spans) <= room else replace(found, spans=b"")
                    room -= len(claim.sources[name].spans)
                    claim.homes[name] = sorted(comparison.homes)
            if await self._record(claim):
                # Ids depend on the record, so a cluster that lacks it would count the rows again under other ids.
                self._recorded, self._transport.cluster = claim, next(iter(answers.values())).cluster or None
                return
            if any(source.size is None for source in sources.values()):
                raise Conflict("another import has just changed this source, and a pipe can't be read again")

    def note_rejected(self, source: Source, ids: pa.Array) -> None:
        """Of events that the cluster has rejected, and that no request of this import can have saved."""
        self._rejected[source].append(numbers_in(ids) - 1)

    async def free_rejected(self, sources: dict[str, Source]) -> None:
        """Lets those rows be mended, unless a rival import may have saved them."""
        for name, source in sources.items():
            if source in self._rejected:
                old = self._recorded.sources[name]
                if new := await asyncio.to_thread(self._without_rejected, source, old.fingerprint):
                    freed = {name: replace(old, fingerprint=new)}
                    await self._record(replace(self._recorded, sources=freed, frees=True))

    def _without_rejected(self, source: Source, known: Fingerprint) -> Fingerprint | None:
        def times_in(ordered: Integers, indexes: Integers) -> Integers:
            return ordered.searchsorted(indexes, "right") - ordered.searchsorted(indexes)

        rejected, freed = np.sort(np.concatenate(self._rejected[source])), []
        for indexes, rows, events in (read() for read in self._new_rows[source]):
            is_free = times_in(rejected, indexes) == times_in(np.sort(indexes), indexes)  # A row may have two events.
            freed.append((indexes[is_free], rows[is_free], events[is_free]))
        indexes, rows, events = map(np.concatenate, zip(*freed, strict=True))
        return without_rows(known, indexes, rows, events) if len(indexes) else None

    async def _record(self, claim: Claim) -> bool:
        body = msgspec.json.encode(claim)
        return bool((await self._call(Request("POST", "/v1/sources", body=body))).json()["recorded"])

    async def parts(self, source: Source) -> AsyncIterator[Outgoing]:
        """Those that were recorded."""
        for number, part in enumerate(parts := self._parts[source], 1):
            source.bytes_read = (source.size or 0) * number // len(parts)
            yield part

    async def _ask(self, names: Iterable[str]) -> dict[str, Answer]:
        async def keep_asking() -> None:
            for name in waiting:
                reply = await self._call(Request("GET", "/v1/sources", {"name": name}))
                answers[name] = msgspec.convert(reply.json(), Answer)

        waiting, answers = iter(names), dict[str, Answer]()
        async with task_group() as tasks:
            for _ in range(QUESTIONS_AT_ONCE):
                tasks.create_task(keep_asking())
        return answers

    async def _read(
        self, name: str, source: Source, answer: Answer, is_resumed: bool
    ) -> tuple[wire.Source | None, Comparison]:
        source.id_seed = answer.source.first_rows[0] if answer.source else b""
        try:
            comparison = Comparison(answer.source, source.mapping)
            source.was_taken = comparison.was_taken
            self._parts[source] = await self._spool_all(source, answer, comparison, is_resumed)
            found = comparison.finish(source.row_ids)
        except Conflict as error:
            raise Conflict(
                f"{source.name} can't be taken as the source {name!r}: {error}. A source may only grow, or have "
                "rejected rows mended. Use another --source only for events that this one will never hold"
            ) from None
        if (
            found
            and found.first < answer.forgotten
            and not (answer.source or answer.has_recovered or self._count_again)
        ):
            raise Conflict(
                f"{source.name} has events from before a loss of partition 0, which may have taken its source. A row "
                "would count again if it has been edited or moved since the first import, and all would if the first "
                "row was mended. If neither happened, or the file is new, pass --count-again"
            )
        return found, comparison

    async def _spool_all(
        self, source: Source, answer: Answer, comparison: Comparison, is_resumed: bool
    ) -> list[Outgoing]:
        async def spool(part: FilePart) -> Outgoing:
            now = answer.after(round(1000 * (monotonic() - self._answered_at)))  # A pipe may take hours.
            events, hashes = await converting(hashed, part, now, comparison.was_taken)
            reasons = await self._screen.barred(hashes) | _doubtful(hashes, answer)
            hashes.is_new[np.isin(hashes.places, [*reasons])] = False
            comparison.add(hashes, events.rejects)
            new = [each[hashes.is_new] for each in (hashes.indexes, hashes.rows, hashes.events)]
            self._new_rows[source].append(self._spool.keep(new))
            events = events.without(reasons)
            room.release()
            return part.last_line, self._spool.keep(Events(events.lines, events.json, events.rejects))

        self._new_rows[source], spooling, room = [], [], asyncio.Semaphore(PARTS_AT_ONCE)
        async with task_group() as tasks:
            async for part in read_parts(source):
                if part.is_first and not is_resumed:
                    await converting(part.check_start)
                await room.acquire()
                spooling.append(tasks.create_task(spool(part)))
        return [each.result() for each in spooling]


def _doubtful(part: Hashed, answer: Answer) -> Reasons:
    """A source from before level 7 may have rejected a row because it counted already, under another file's id."""
    if not answer.source or BEGUN_WITH_COPIES in answer.source.flags:
        return {}
    is_doubtful = (part.indexes < answer.source.rows) & (part.times < max(answer.unrecorded, answer.forgotten))
    return dict.fromkeys(part.places[part.is_new & is_doubtful].tolist(), _MAY_COUNT)
