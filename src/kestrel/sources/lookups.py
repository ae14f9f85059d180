"""What a loader asks of an advertiser's own partition."""

from itertools import chain, pairwise
from operator import attrgetter

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace

from kestrel.archive.minutes import Minutes
from kestrel.archive.scan import Selection
from kestrel.counting.definition import id_keys
from kestrel.counting.epoch import Epoch, summed_field
from kestrel.errors import Damaged
from kestrel.serving import source as serving
from kestrel.serving.files import Superseded, read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.slowpath.tail import select_tail
from kestrel.sources.keys import keys_of, verdicts
from kestrel.sources.wire import KEY, Barred, Gap, Question
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

SEARCHED_ROWS = 50_000_000
"""For one answer. Then it comes within its timeout, and readers of the raw log get their turns."""


@topic(0x7C3E91D4)
class ReadBarred(Struct, frozen=True):
    partition: int


@topic(0x61B7D92E)
class FindOriginals(Struct, frozen=True):
    question: Question


async def read_barred(node: Host, request: ReadBarred) -> Barred:
    timeline = (await serving.confirmed(node, request.partition)).timeline
    lost = [(start, min(end, timeline.closed_until)) for start, end in timeline.frozen()]
    floor = 0 if timeline.has_first_floor else timeline.floor
    return Barred(floor, lost, timeline.position, _gaps(timeline))


def _gaps(timeline: Timeline) -> list[Gap]:
    """The minutes to which a sum or view that is now in force does not apply."""
    latest, gaps = _measures(timeline.in_force), dict[tuple[str, str], list[tuple[int, int]]]()
    starts = {0, *(each for first, epoch in timeline.schedule for each in (first, *dict(epoch.earlier)))}
    for start, end in pairwise(sorted(starts)) if latest else ():
        for key in latest - _measures(timeline.epoch_of(start).at(start)):
            spans = gaps.setdefault(key, [])
            spans.append((spans.pop()[0] if spans and spans[-1][1] == start else start, end))
    return [Gap(*key, spans) for key, spans in gaps.items()]


def _measures(epoch: Epoch) -> set[tuple[str, str]]:
    sums = {(f"--sum {kind}={summed_field(summed)}", kind) for kind, summed in epoch.sums.items()}
    return sums | {(f"--view {name}={','.join(fields)}", "") for name, fields in epoch.views.items()}


def _first_part(question: Question, timeline: Timeline) -> Question:
    """Without the keys from the minute in which the archives to read would pass `SEARCHED_ROWS`."""
    minutes, rows = np.frombuffer(question.keys, KEY)["time"] // MINUTE_MS, 0
    for file in sorted(timeline.select("archive", int(minutes[0]), int(minutes.max()) + 1), key=attrgetter("start")):
        if file.start > minutes[0] and (rows := rows + file.rows) > SEARCHED_ROWS:
            return replace(question, keys=question.keys[: (minutes >= file.start).argmax() * KEY.itemsize])
    return question


async def find_originals(node: Host, request: FindOriginals) -> bytes:
    """As `Verdicts.rows`. Expired and lost records are not found."""
    partition = await serving.confirmed(node, request.question.partition)
    question = _first_part(request.question, partition.timeline)
    window = partition.timeline.settings.dedup_minutes
    near = Minutes.of(np.frombuffer(question.keys, KEY)["time"] // MINUTE_MS).widen(window)
    await partition.archive_stripes(question.through, near.edges[0], near.edges[-1])

    async def attempt() -> bytes:
        timeline = partition.timeline
        archived, lost = timeline.archived, {each.file.name for each in timeline.absent.values() if each.frozen}
        minutes = near.within(timeline.floor, END_OF_TIME)
        stored = timeline.select("archive", near.edges[0], near.edges[-1])
        files = [each for each in stored if each.first <= question.through and minutes.overlaps(each.start, each.end)]
        files = [each for each in files if each.name not in lost]
        tail = partition.tail(archived) if minutes.edges and question.through > archived else None
        if not (files or tail):
            return bytes(len(question.keys) // KEY.itemsize)
        arguments = question, window, minutes.edges, msgpack.encode(files), tail
        try:
            return await read_files(node, partition, "log", files, search, *arguments)
        except Damaged as error:
            if tail is not None and partition.timeline.archived > archived:
                raise Superseded("the log was archived while it was being searched; try again") from error
            raise

    async with node.workers.turn("log", ""):
        return await with_new_snapshots(attempt)


def search(
    store: FileStore, question: Question, window: int, edges: tuple[int, ...], files: bytes, tail: Located | None
) -> bytes:
    """Runs in a worker."""
    selection = Selection(Minutes(*edges), through=question.through, advertisers=sorted(question.advertisers))
    parts = selection.parts(store, msgpack.decode(files, type=list[FileRef]))
    asked = np.frombuffer(question.keys, KEY)
    wanted, found, positions = np.sort(asked["id"]), [asked[:0]], [np.zeros(0, np.int64)]
    for events in filter(len, chain((selection.open(part).events() for part in parts), select_tail(tail, selection))):
        ids = id_keys(events)[:, 0]
        if (is_wanted := wanted.take(wanted.searchsorted(ids), mode="clip") == ids).any():
            found.append(keys_of(events := events.take(is_wanted), ids[is_wanted], question.summed))
            positions.append(events.position())
    return verdicts(asked, np.concatenate(found)[np.concatenate(positions).argsort()], window).tobytes()
