"""Runs the plain recount over a sample of the archive.

Arrow's own reader reads the files, so a fault in Kestrel's page reader, id table, matchers or tallies can't reach it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from functools import partial, reduce
from itertools import filterfalse
from socket import inet_ntoa
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from kestrel.archive.minutes import Minutes
from kestrel.archive.parquet import arrow_parquet
from kestrel.archive.repeats import Sightings
from kestrel.archive.scan import Selection
from kestrel.archive.schema import DICTIONARIES
from kestrel.archive.schema import SCHEMA as STORED
from kestrel.archive.series import Integers
from kestrel.counting import reference
from kestrel.counting.columns import SCHEMA, Columns
from kestrel.counting.epoch import Epoch, Exemption, Rules
from kestrel.counting.identities import BY_ID, Identity, identity_ranges
from kestrel.counting.lists import rules_of
from kestrel.counting.reference import Event, Judge, Window
from kestrel.counting.versions import definition_of
from kestrel.settings import MINUTE_MS
from kestrel.storage.store import FileStore, Source
from kestrel.timeline.files import FileRef

if TYPE_CHECKING:
    import pyarrow.parquet as pq

_KNOWN_COLUMNS = [name for name in STORED.names if name != "extra"]
TESTED_ROWS = 1_000_000
"""Row groups are tested together until they have so many, since Arrow hashes a sample's ids anew for each test."""

_Opener = Callable[[], AbstractContextManager["pq.ParquetFile"]]


class Sample(NamedTuple):
    """The windows of the minutes [start, end). None stands for all advertisers, or all campaigns."""

    start: int
    end: int
    advertiser: str | None = None
    campaign: str | None = None

    def holds(self, window: Window) -> bool:
        advertiser, campaign, minute = window
        return (
            self.start <= minute < self.end
            and self.advertiser in (None, advertiser)
            and self.campaign in (None, campaign)
        )

    def mask(self, table: pa.Table, times: str = "time", unit: int = MINUTE_MS) -> pa.ChunkedArray:
        mask = pc.and_(pc.greater_equal(table[times], self.start * unit), pc.less(table[times], self.end * unit))
        for name, value in ("advertiser", self.advertiser), ("campaign", self.campaign):
            mask = mask if value is None else pc.and_(mask, pc.equal(table[name], value))
        return mask


def recount_plainly(
    store: FileStore, files: Sequence[FileRef], dedup_minutes: int, sample: Sample, epoch: Epoch, through: int
) -> dict[str, dict[Window, dict[str, Any]]]:
    """The sample's counts, from the records up to `through`: the campaigns', under an empty name, and each view's.

    A sample of one campaign has no views.
    """
    files = [file for file in files if file.kind == "archive" and file.first <= through]
    # Unknown fields can be nearly all of a record, and only plugins, sums and views can see them.
    has_plugin = any(piece.rules.custom or piece.definition not in reference.VERSIONS for _, piece in epoch.pieces())
    read = partial(
        _originals, store, files, dedup_minutes, through, None if has_plugin or epoch.has_measures() else _KNOWN_COLUMNS
    )
    events = [
        event
        for start, end, identity in identity_ranges([(0, epoch)], sample.start, sample.end)
        for event in _with_exempt(partial(read, sample._replace(start=start, end=end)), identity)
    ]
    judges = {
        id(piece): _Judge(piece, epoch.exempt, own)
        for _, piece in epoch.pieces()
        if (own := [event for event in events if epoch.at(reference.minute_of(event)) is piece])
    }
    verdicts = list(reference.judged(events, lambda minute: judges[id(epoch.at(minute))]))
    views = {view for _, piece in epoch.pieces() for view in piece.views if sample.campaign is None}
    return {view: reference.measure(verdicts, epoch.at, view) for view in ("", *views)}


def _with_exempt(originals: Callable[[Identity], list[Event]], identity: Identity) -> list[Event]:
    """Exempt records have the built-in verdict."""

    def is_exempt(event: Event) -> bool:
        return any(first <= event["position"] <= last for first, last in identity.exempt)

    if not identity.exempt:
        return originals(identity)
    events = *filterfalse(is_exempt, originals(identity)), *filter(is_exempt, originals(BY_ID))
    return sorted(events, key=lambda event: event["position"])


def _originals(
    store: FileStore,
    files: Sequence[FileRef],
    dedup_minutes: int,
    through: int,
    columns: list[str] | None,
    sample: Sample,
    identity: Identity,
) -> list[Event]:
    around = Sample(sample.start - dedup_minutes, sample.end + dedup_minutes, sample.advertiser)
    named = ["id_uuid", "id_text"] if identity == BY_ID else ["position"]
    if not (pieces := list(_read(store, files, sample, ["time", "advertiser", "campaign"], sample.mask, named))):
        return []
    own, keys = pa.concat_tables(pieces), {}
    if identity == BY_ID:
        wanted = {name: pc.unique(own[name].drop_null()) for name in named}
    else:
        keys = _keys_of_namesakes(store, files, around, own["position"].to_numpy(), identity, through)
        wanted = {"position": pa.array(list(keys), pa.int64())}

    def may_be_a_copy(table: pa.Table) -> pa.ChunkedArray:
        return reduce(pc.or_, (pc.is_in(table[name], values) for name, values in wanted.items()))

    # The sample's own records come again, with every record nearby that could make one of them a duplicate.
    records = pa.concat_tables(_read(store, files, around, list(wanted), may_be_a_copy, columns))
    log = map(_event, records.filter(pc.less_equal(records["position"], through)).sort_by("position").to_pylist())
    return [
        event
        for event in reference.originals(log, dedup_minutes, lambda event: keys.get(event["position"], event["id"]))
        if sample.holds((event["advertiser"], event["campaign"], reference.minute_of(event)))
    ]


def _keys_of_namesakes(
    store: FileStore, files: Sequence[FileRef], around: Sample, own: Integers, identity: Identity, through: int
) -> dict[int, bytes]:
    """By position. A plugin's identity has no second statement, so it is asked itself."""
    advertisers = None if around.advertiser is None else [around.advertiser]
    selection = Selection(Minutes(around.start, around.end), through=through, advertisers=advertisers)
    if not (parts := selection.parts(store, files)):
        return {}
    seen = Sightings.join([Sightings.of(selection.open(part), b"", identity) for part in parts])
    alike = seen.take(np.isin(seen.keys[:, 0], seen.keys[np.isin(seen.position, own), 0]).nonzero()[0])
    return {position: key.tobytes() for position, key in zip(alike.position.tolist(), alike.keys, strict=True)}


def _read(
    store: FileStore,
    files: Sequence[FileRef],
    sample: Sample,
    tested: list[str],
    test: Callable[[pa.Table], pa.ChunkedArray],
    columns: list[str] | None = None,
) -> Iterator[pa.Table]:
    """The records that pass the test, from the row groups that may hold some of the sample."""
    files = [file for file in files if file.overlaps(sample.start, sample.end)]
    waiting: list[tuple[_Opener, int, pa.Table]] = []
    rows = 0
    for ref, path in zip(files, store.sources(files), strict=True):
        opener = partial(_opened, store, ref, path)
        for number, table in _row_groups(opener, sample, tested):
            waiting.append((opener, number, table))
            if (rows := rows + len(table)) >= TESTED_ROWS:
                yield from _passing(waiting, test, columns)
                waiting, rows = [], 0
    if waiting:
        yield from _passing(waiting, test, columns)


@contextmanager
def _opened(store: FileStore, ref: FileRef, path: Source) -> Iterator["pq.ParquetFile"]:
    options = {"pre_buffer": False, "page_checksum_verification": True, "read_dictionary": DICTIONARIES}
    try:
        with path.open("rb") as stream, arrow_parquet().ParquetFile(stream, **options) as file:
            yield file
    except (OSError, ValueError, pa.ArrowException):
        store.verify(ref)
        raise


def _row_groups(opener: _Opener, sample: Sample, columns: list[str]) -> Iterator[tuple[int, pa.Table]]:
    with opener() as file:
        for number in range(file.num_row_groups):
            if _may_hold(file, number, sample):
                yield number, _decoded(file.read_row_group(number, columns, use_threads=False))


def _passing(
    groups: list[tuple[_Opener, int, pa.Table]], test: Callable[[pa.Table], pa.ChunkedArray], columns: list[str] | None
) -> Iterator[pa.Table]:
    rest = test(pa.concat_tables(table for _, _, table in groups)).combine_chunks()
    wanted = defaultdict(list)
    for opener, number, table in groups:
        passed, rest = rest[: len(table)], rest[len(table) :]
        if pc.any(passed).as_py():
            wanted[opener].append((number, passed))
    for opener, own in wanted.items():
        with opener() as file:
            for number, passed in own:
                yield _decoded(file.read_row_group(number, columns, use_threads=False).filter(passed))


def _decoded(table: pa.Table) -> pa.Table:
    return table.cast(pa.schema(each.with_type(getattr(each.type, "value_type", each.type)) for each in table.schema))


def _may_hold(file: "pq.ParquetFile", number: int, sample: Sample) -> bool:
    group, place = file.metadata.row_group(number), file.schema.names.index
    time, names = group.column(place("time")).statistics, group.column(place("advertiser")).statistics
    if time.max < sample.start * MINUTE_MS or time.min >= sample.end * MINUTE_MS:
        return False
    return sample.advertiser is None or bool(names.min <= sample.advertiser <= names.max)


def _event(record: dict[str, Any]) -> Event:
    record["id"] = record["id_text"] or _as_uuid(record["id_uuid"].hex())
    record["ip"] = record["ip_text"] if record["ip_v4"] is None else inet_ntoa(record["ip_v4"].to_bytes(4))
    return record


def _as_uuid(digits: str) -> str:
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"


class _Judge:
    """Built-in rules in plain Python. A plugin's rule or version has no second statement, so it is asked itself."""

    def __init__(self, epoch: Epoch, exempt: Sequence[Exemption], events: list[Event]) -> None:
        version = reference.VERSIONS.get(epoch.definition)
        self._plain: Judge | None = version(rules_of(epoch)) if version else None
        self.click_cap = epoch.rules.max_clicks_per_user
        self._blocked: dict[int, bool] = {}
        self._clickers: dict[int, bytes | None] = {}
        if epoch.rules.custom or not version:
            plugin = definition_of(
                replace(epoch, rules=Rules(custom=epoch.rules.custom), lists={}) if version else epoch
            )
            table = pa.Table.from_pylist(events, SCHEMA.append(pa.field("position", pa.int64())))
            columns = Columns.from_arrow(table).exempting(exempt)
            blocked, self.click_cap = plugin.blocked(columns), self.click_cap if version else plugin.click_cap
            self._blocked = dict(zip(columns.position().tolist(), blocked.tolist(), strict=True))
            if not version and self.click_cap is not None and len(clicks := columns.take(columns.click & ~blocked)):
                clickers = plugin.clicker(clicks).to_arrow().view(pa.binary()).to_pylist()
                self._clickers = dict(zip(clicks.position().tolist(), clickers, strict=True))

    def blocked(self, event: Event) -> bool:
        return self._blocked.get(event["position"], False) or bool(self._plain and self._plain.blocked(event))

    def clicker(self, click: Event) -> str:
        return self._plain.clicker(click) if self._plain else (self._clickers[click["position"]] or b"").hex()
