"""The shapes of an answer, and their text as JSON and CSV."""

import csv
import io
import math
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import groupby
from operator import add
from typing import Any

import msgspec
from msgspec import Struct

from kestrel import limits, metrics
from kestrel.counting.figures import Tally as Tally
from kestrel.http import ages
from kestrel.serving.table import Table
from kestrel.times import format_minute, format_time, uptime

EMPTY = b"{}"
TYPES = b'"types":{'
"""Counts whose text lacks this have no added or summed types."""
MESSAGE_END = b"]}\n\n"
SHORTEST_ROW_BYTES = 78
"""Of a campaign with its counts, as JSON."""
AGE_STEP_S = 0.02
_USUAL = Table()

_ROW_END = b"\xff"
"""Stands where `finish_csv` puts a row's last fields. UTF-8 never holds this byte."""
_OWN_HEADER = b"\xfe"
"""Rows with other columns than the usual ones begin with the names of those, between two of these."""


decode_campaigns = msgspec.json.Decoder(dict[str, Tally]).decode


class Exact(Struct, frozen=True, array_like=True, gc=False):
    campaigns: bytes
    version: int = 0
    through: int = 0
    """Of the window's newest amendment. Zeros if there is none."""


NOTHING = Exact(EMPTY)


class Label(Struct, frozen=True, gc=False, cache_hash=True):
    """Everything about a window except its counts."""

    start: int
    end: int
    kind: str
    closed: bool
    version: int
    epoch: int
    cause: str | None = None
    through: int | None = None
    epochs: tuple[int, ...] | None = None
    incomplete: bool = False
    versions: tuple[int, ...] | None = None
    """The partitions', if its version is their sum. That may pass 2**53, and so is written as text."""

    @lru_cache(maxsize=4096)  # noqa: B019
    def opening(self, member: str = "campaigns") -> bytes:
        """The window's JSON up to the value of that member. All advertisers share it, unless they were amended."""
        version = str(self.version)
        if self.versions:
            version = f'"{version}","versions":[{",".join(map(str, self.versions))}]'
        text = (
            f'{{"start":"{format_minute(self.start)}","end":"{format_minute(self.end)}","kind":"{self.kind}",'
            f'"closed":{_boolean(self.closed)},"version":{version},"epoch":{self.epoch},'
        )
        if self.cause is not None:
            text += f'"cause":"{self.cause}","through":{self.through},'
        if self.epochs is not None:
            text += f'"epochs":[{",".join(map(str, self.epochs))}],'
        if self.incomplete:
            text += '"incomplete":true,'
        return f'{text}"{member}":'.encode()


def with_other(campaigns: bytes, other: Tally) -> bytes:
    """A window's counts are kept as text: its JSON from the value of `campaigns` up to its last brace."""
    return b'%b,"other":%b' % (campaigns, msgspec.json.encode(other))


NO_OTHERS = with_other(b"", Tally())
NO_ROWS = b"[]" + NO_OTHERS
OVERFLOWED = b'[],"overflow":true'
"""How the text of a view's minute with too many keys begins."""


def view_rows(rows: Mapping[str, Tally], other: Tally, overflow: bool) -> bytes:
    """A window of a view as text, from the value of `rows` on. Each row's name is its key as JSON."""
    listed = b",".join([b'{"key":%b,%b' % (key.encode(), msgspec.json.encode(rows[key])[1:]) for key in sorted(rows)])
    return with_other(b"[%b]%b" % (listed, b',"overflow":true' * overflow), other)


class Watermark(Struct, frozen=True, array_like=True, gc=False):
    """The snapshot that an answer was taken from."""

    position: int
    time: int
    exact_until: int
    floor: int
    age_ms: float | None
    """At most this old when it was taken. None if the replica can't tell."""
    lost: tuple[tuple[int, int], ...] = ()
    """`Timeline.lost`: the positions between each pair belong to a history that this log does not continue."""
    replayed_through: int = 0
    """Every replay up to this epoch has switched here, or was cancelled."""
    lag_ms: int = 0
    """How far a spread partition's gathering trails its log time."""
    without_records: int = 0
    """For how many minutes from `floor` on the counts have outlasted their raw records."""

    @property
    def as_of(self) -> int:
        return self.time - self.lag_ms

    @property
    def cursor(self) -> int | str:
        return self.position

    def age_after(self, seconds: float) -> int | None:
        """With the time that an answer may still wait in the gateway, after the last look at the clock."""
        return None if self.age_ms is None else int(self.age_ms + (seconds + limits.TRANSIT_S) * 1000) + 1

    def fields(self, age_ms: int | None) -> bytes:
        """An answer's JSON from after the advertiser to before the first window."""
        replayed = f',"replayed_through":{self.replayed_through}' if self.replayed_through else ""
        cursor = f'"{self.cursor}"' if isinstance(self.cursor, str) else self.position
        return (
            f',"as_of":"{format_time(self.as_of)}","stale":{_boolean(is_stale(age_ms))},'
            f'"age_ms":{ages.as_text(age_ms)},"cursor":{cursor},'
            f'"exact_until":"{format_minute(max(self.exact_until, self.floor))}",'
            f'"floor":"{format_minute(self.floor)}","raw_floor":"{format_minute(self.floor + self.without_records)}"'
            f'{replayed},"windows":['
        ).encode()


class Moment:
    """A snapshot as a gateway knows it: it ages from before the request that fetched it."""

    def __init__(self, mark: Watermark, began: float) -> None:
        self.mark, self._began = mark, began
        self.event = f"id: {mark.cursor}\ndata: ".encode()
        self._fields, self.stale, self._valid_until = b"", False, -math.inf
        self.good_until = self.fresh_until = -math.inf
        """Of the last `fields`."""

    def is_fresh(self, now: float) -> bool:
        return not is_stale(self.mark.age_after(now - self._began))

    def has_lapsed(self) -> bool:
        return uptime() > self.good_until

    def lines(self) -> bytes:
        """The snapshot as headers, for an answer without a body."""
        return b"Kestrel-Cursor: %d\r\nKestrel-As-Of: %b\r\n" % (
            self.mark.position,
            format_time(self.mark.as_of).encode(),
        )

    def fields(self, now: float) -> bytes:
        """Read `uptime` for each answer, just before writing it: the process may be paused between any two."""
        if now > self._valid_until:
            self._valid_until = now + AGE_STEP_S  # The age is rounded up, so that one text serves many answers.
            age_ms = self.mark.age_after(self._valid_until - self._began)
            self._fields, self.stale = self.mark.fields(age_ms), is_stale(age_ms)
            self.good_until = self._valid_until + good_for_s(age_ms)
            self.fresh_until = self._valid_until + fresh_for_s(age_ms)
        if self.stale:
            metrics.STALE_ANSWERS.inc()
        return self._fields


def is_stale(age_ms: int | None) -> bool:
    return age_ms is None or age_ms > limits.STALE_AFTER_MS


def fresh_for_s(age_ms: int | None) -> float:
    """For how long an answer that states this age may still be delivered."""
    if age_ms is None or is_stale(age_ms):
        return math.inf
    return (limits.STALE_AFTER_MS - age_ms) / 1000 + limits.TRANSIT_S


def good_for_s(age_ms: int | None) -> float:
    """For how long an answer that states this age may still be written."""
    return math.inf if is_stale(age_ms) else limits.TRANSIT_S


def answer_opening(advertiser: str, fields: tuple[str, ...] = (), is_known: bool = True) -> bytes:
    """`fields` are those of a view."""
    return (
        b'{"advertiser":'
        + msgspec.json.encode(advertiser)
        + (b"" if is_known else b',"known":false')
        + (b',"fields":' + msgspec.json.encode(fields) if fields else b"")
    )


@lru_cache(maxsize=4096)
def as_text(name: str) -> str:
    """Marks a name that a spreadsheet would run as a formula."""
    return "'" + name if name.startswith(("\t", "\r", "\n")) or name.lstrip().startswith(("=", "+", "-", "@")) else name


def without_guard(cell: str) -> str:
    """The name that `as_text` would have turned into this."""
    return cell[1:] if cell.startswith("'") and as_text(cell[1:]) == cell else cell


def json_windows(openings: Iterable[bytes], counts: list[bytes]) -> bytes:
    return b"},".join(map(add, openings, counts)) + b"}" if counts else b""


def csv_opening(table: Table) -> bytes:
    """What goes before the first of `csv_rows`."""
    return b"" if table == _USUAL else _OWN_HEADER + csv_lines(zip(table.columns, strict=True))[:-2] + _OWN_HEADER


def csv_rows(
    advertiser: str, windows: Iterable[tuple[Label, bytes]], marked: bool = False, table: Table = _USUAL
) -> bytes:
    """If the range has incomplete minutes, each row is `marked` with a last field."""
    pieces = []
    for is_incomplete, some in groupby(windows, lambda window: window[0].incomplete):
        decoded = [msgspec.json.decode(b"%b%b}" % (label.opening(table.member), counts)) for label, counts in some]
        ending = "\udcff" + f",{_boolean(is_incomplete)}" * marked + "\r\n"
        pieces.append(csv_lines(table.cells([advertiser] * len(decoded), decoded), ending))
    return b"".join(pieces)


def finish_csv(rows: bytes, as_of: int, stale: bool) -> bytes:
    """Adds what only the gateway knows, so that a saved file still says how fresh it was."""
    header = ",".join(_USUAL.columns).encode()
    if rows.startswith(_OWN_HEADER):
        _, header, rows = rows.split(_OWN_HEADER)
    is_marked = rows.startswith(_ROW_END + b",", max(0, rows.find(_ROW_END)))
    return header + b",as_of,stale" + b",incomplete" * is_marked + b"\r\n" + end_rows(rows, as_of, stale)


def csv_lines(columns: Iterable[Sequence[Any]], ending: str = "\r\n") -> bytes:
    """The ending must hold CR and LF, so that the writer quotes the names that do."""
    text = io.StringIO()
    csv.writer(text, lineterminator=ending).writerows(zip(*map(_csv_cells, columns), strict=True))
    return text.getvalue().encode(errors="surrogateescape")


def _csv_cells(column: Sequence[Any]) -> Iterable[object]:
    """A column's cells are all of one type, or None."""
    if (kind := next((type(cell) for cell in column if cell is not None), None)) is str:
        return [cell and as_text(cell) for cell in column]
    return map(_boolean, column) if kind is bool else column


def end_rows(rows: bytes, as_of: int, stale: bool) -> bytes:
    return rows.replace(_ROW_END, f",{format_time(as_of)},{_boolean(stale)}".encode())


def _boolean(value: bool) -> str:
    return "true" if value else "false"
