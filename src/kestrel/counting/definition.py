"""What is counted. Stage 1, in `ids.py`, finds duplicates; stage 2 applies each minute's rules, and tallies.

The fast path, the slow path, amendments, replays and audits all count through `Ids` and `Counter`.
"""

from collections.abc import Iterable, Iterator
from itertools import repeat
from typing import Any, ClassVar

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.cells import Cells
from kestrel.counting.columns import Columns
from kestrel.counting.custom import check_rule
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.figures import Tally, tallies_of
from kestrel.counting.lists import without_lists
from kestrel.counting.opening import open_plugins
from kestrel.counting.rules import Definition
from kestrel.counting.schedule import epoch_ranges, piece_ranges
from kestrel.counting.spaces import COUNT_NAMES as COUNT_NAMES
from kestrel.counting.spaces import Counts as Counts
from kestrel.counting.tallies import Kinds, Tallies
from kestrel.counting.text import BOOL, INT32, UINT8, Keys, Mask, Text, hash_keys, utf8
from kestrel.counting.versions import definition_of
from kestrel.errors import Invalid, Unavailable
from kestrel.settings import END_OF_TIME
from kestrel.shortage import is_shortage

DUPLICATE = 1
LATE = 2
ECHOES_LATE = 4
"""On time itself, but a duplicate of a late record."""

_FEW_EPOCHS = 32
"""Looking at so many is quicker than finding those that govern a batch."""


def check(epoch: Epoch, wait: bool = True, calls: bool = True) -> None:
    """Raises `Invalid`, naming the cause, unless this process can count under the epoch. It reads no stored list.

    Raises `Unavailable` if a shortage leaves that unknown, or if it may not `wait` for a plugin to open.
    If it `calls`, it opens the plugins and calls each rule once, with no limit. So they must have passed a trial.
    """
    for _, piece in epoch.pieces():
        try:
            if calls:
                open_plugins(piece, wait)
            definition_of(replace(piece, lists={}))
            for name in sorted(piece.called().keys() - {piece.plugin}) if calls else ():
                check_rule(name, piece.rules.custom[name])
        except (Invalid, Unavailable):
            raise
        except Exception as error:
            if is_shortage(error):
                raise Unavailable(f"this node lacks memory, threads or descriptors for its rules: {error!r}") from error
            raise Invalid(
                f"definition version {piece.definition} fails on these rules: {error!r}. "
                "Its constructor must also take them with empty lists"
            ) from error


def supports(epoch: Epoch, calls: bool = False) -> bool:
    try:
        check(epoch, wait=False, calls=calls)
    except Invalid:
        return False
    return True


def supports_all(epochs: Iterable[Epoch], calls: bool = False) -> bool:
    """Whether this process has the code that they name. Their lists were checked when they were ordered.

    Only a process that is about to count under them needs `calls`, which `check` explains.
    """
    pieces = (piece for epoch in epochs for _, piece in epoch.pieces())
    kinds = {(piece.definition, msgspec.json.encode(piece.rules.custom)): piece for piece in pieces}
    return all(supports(without_lists(piece), calls) for piece in kinds.values())


def id_keys(columns: Columns, salt: bytes = b"") -> Keys:
    """Each record's identity. Keys may be stored: for one salt, they are the same in every process and release."""
    return keys_of(columns, columns.text("id"), salt)


def keys_of(columns: Columns, ids: Text, salt: bytes) -> Keys:
    """The salt's 16 bytes shift each advertiser's keys by a secret amount, so no id can be aimed at another's."""
    keys = hash_keys(columns.text("advertiser"), ids, flag=columns.click, salt=salt)
    if types := columns.types:
        keys += hash_keys(types.text) * types.is_added[:, None]
    return keys


def shifts(advertiser: Text, salt: bytes) -> Keys:
    """What the salt adds to each record's key."""
    return hash_keys(advertiser, salt=salt) - hash_keys(advertiser)


class Counter:
    """Stage 2. It takes records that are not duplicates.

    Their order decides which of a user's clicks exceed the cap, but not how many. So it changes no campaign's counts,
    but sums and views need the clicks of each advertiser's minute in log order, or else `subtotal.Unordered`.
    """

    _MARK: ClassVar[np.dtype[Any]] = BOOL
    """Of the byte that says whether an event is invalid."""

    def __init__(self) -> None:
        self.tallies = Tallies()
        self._tally = self.tallies.campaigns
        self._clicks = _native.Ranks()
        self._definitions: dict[int, tuple[Epoch, Definition]] = {}
        self._prepared: list[Definition] = []

    def prepare(self, schedule: Schedule, start: int = 0) -> None:
        """Compiles the rules of the minutes from `start` on, and keeps them so, so that counting never has to."""
        self._prepared = [definition_of(piece).compile() for piece in pieces_of(schedule, start)]

    def add(self, columns: Columns, schedule: Schedule, where: Mask | None = None) -> None:
        """Count the records, or only those that `where` selects."""
        where = np.ones(len(columns), np.bool_) if where is None else np.ascontiguousarray(where)
        kinds = self.classify(columns, schedule, where)
        owed = columns.built_in(where).copy()
        self.measure(self.tallies, columns, schedule, kinds, where, owed)
        self._tally.add(columns.text("advertiser"), columns.text("campaign"), columns.minute, kinds, owed)

    def measure(
        self,
        tallies: Tallies,
        columns: Columns,
        schedule: Schedule,
        kinds: Kinds,
        where: Mask,
        owed: Mask | None = None,
    ) -> None:
        """Follows `classify`. Adds the added types, sums and views, each as the epoch of its minute declares them."""
        if not columns.types and len(schedule) <= _FEW_EPOCHS and not has_measures(schedule):
            return
        for epoch, governed in by_epoch(columns, schedule, where):
            for piece, some in by_epoch(columns, epoch.pieces(), governed) if epoch.earlier else [(epoch, governed)]:
                if not (columns.types or piece.sums or piece.views):
                    continue
                if 2 * np.count_nonzero(some) < len(some):
                    tallies.measure(columns.take(some), piece, kinds[some], some[some])
                else:
                    tallies.measure(columns, piece, kinds, some, owed)

    def classify(self, columns: Columns, schedule: Schedule, where: Mask) -> Kinds:
        """Judges each record. Tallies and `Sums` only add up the result."""
        return self._kinds(columns, self._judge(columns, schedule, np.ascontiguousarray(where)))

    @staticmethod
    def _kinds(columns: Columns, invalid: Mask) -> NDArray[np.uint8]:
        ones = invalid.view(UINT8)
        kinds: NDArray[np.uint8] = ones + ones + columns.click.view(UINT8)
        return kinds

    def load(self, table: pa.Table) -> None:
        """Add counts that `table` gave."""
        self.tallies.load(table)

    def cap_clicks(self, clicks: pa.RecordBatch, cap: int) -> None:
        """Applies the cap to clicks that `load` has counted as valid."""
        (advertiser, campaign, minute), count = _cells(clicks), len(clicks)
        clicker, over = Text.from_arrow(clicks.column("clicker")), np.zeros(count, np.bool_)
        self._clicks.cap(advertiser, campaign, np.arange(count, dtype=INT32), minute, clicker, cap, over)
        for name, amount in ("clicks", -1), ("invalid_clicks", 1):
            kinds = np.full(count, COUNT_NAMES.index(name), UINT8)
            self._tally.add(advertiser, campaign, minute, kinds, over, np.full(count, amount))

    def take_over(self, other: "Counter", start: int) -> None:
        """The minutes from `start` on get the other's counts. The earlier ones keep theirs, and must be closed."""
        other.forget(start)
        other.tallies.take(self.tallies, start)
        self.tallies, self._tally, self._clicks = other.tallies, other._tally, other._clicks
        self._definitions, self._prepared = {}, other._prepared

    def prime(self, columns: Columns, schedule: Schedule) -> None:
        """Let earlier records use up their users' click caps, without counting them."""
        self._judge(columns, schedule, columns.click)

    def _judge(self, columns: Columns, schedule: Schedule, where: Mask) -> Mask:
        """Which of the selected records are invalid, each under the epoch of its minute."""
        since, epoch = schedule[-1]
        if since == 0 or since <= columns.span[0] or not where[columns.minute < since].any():
            return self._judge_under(epoch, columns, where)
        invalid: Mask = np.zeros(len(columns), self._MARK)
        for epoch, governed in by_epoch(columns, schedule, where):
            invalid[governed] = self._judge_under(epoch, columns.take(governed), where[governed])
        return invalid

    def _judge_under(self, epoch: Epoch, columns: Columns, where: Mask) -> Mask:
        if epoch.exempt:
            columns = columns.exempting(epoch.exempt)
        if not epoch.earlier:
            return self._apply(epoch, columns, where)
        invalid: Mask = np.zeros(len(columns), self._MARK)
        for piece, governed in by_epoch(columns, epoch.pieces(), where):
            invalid[governed] = self._apply(piece, columns.take(governed), where[governed])
        return invalid

    def _apply(self, epoch: Epoch, columns: Columns, where: Mask) -> Mask:
        definition = self._definition(epoch)
        if definition.needs_screening and not where.all():
            # Only the selected records are known to have been screened under these rules.
            invalid: Mask = np.zeros(len(columns), self._MARK)
            invalid[where] = self._blocked(definition, columns.take(where), where[where]) if where.any() else False
        else:
            invalid = self._blocked(definition, columns, where)
        if definition.click_cap is not None and len(passed := ((columns.click & where) > invalid).nonzero()[0]):
            self._before_cap(epoch, definition.click_cap, columns, records := passed.astype(INT32))
            self._cap(definition, definition.click_cap, columns, records, invalid)
        return invalid

    def _before_cap(self, epoch: Epoch, cap: int, columns: Columns, records: NDArray[np.int32]) -> None:
        """Shows a subclass the clicks whose verdict depends on their order."""

    def _blocked(self, definition: Definition, columns: Columns, where: Mask) -> Mask:
        """The answer for the records that aren't selected doesn't matter."""
        return definition.blocked(columns)

    def _cap(self, definition: Definition, cap: int, columns: Columns, records: NDArray[np.int32], out: Mask) -> None:
        clicks, advertiser, campaign = columns.pick(records), columns.text("advertiser"), columns.text("campaign")
        self._clicks.cap(advertiser, campaign, records, clicks.minute, definition.clicker(clicks), cap, out)

    def _definition(self, epoch: Epoch) -> Definition:
        if (known := self._definitions.get(id(epoch))) is None:
            if len(self._definitions) >= 4:
                self._definitions.clear()
            known = self._definitions[id(epoch)] = epoch, definition_of(epoch)
        return known[1]

    def counts(self, advertiser: str, start: int, end: int) -> dict[int, dict[str, Counts]]:
        """By minute, then by campaign."""
        return {minute: cells.by_campaign() for minute, cells in self.cells(advertiser, start, end).items()}

    def size(self, advertiser: str, start: int, end: int) -> int:
        """How many counts of a campaign in a minute there are, without looking at any."""
        return self._tally.size(utf8(advertiser), start, end)

    def cells(
        self, advertiser: str, start: int, end: int, campaign: str | None = None, named: bool = True
    ) -> dict[int, Cells]:
        """By minute. Minutes without events are left out, and so are the names unless `named`."""
        found = self._tally.cells(utf8(advertiser), start, end, None if campaign is None else utf8(campaign), named)
        return {minute: Cells(names, counts) for minute, names, counts in found}

    def total(self, advertiser: str, minute: int, campaign: str | None = None) -> Tally:
        """Of one window's campaigns, or of that one."""
        rows = self.tallies.rows(advertiser, minute, minute + 1, campaign, named=False).get(minute, {})
        measures = {space: np.frombuffer(cells.counts, cells.code) for space, cells in rows.items()}
        totals = {space: {"": [int(each[kind::4].sum()) for kind in range(4)]} for space, each in measures.items()}
        return tallies_of(totals).get("", Tally())

    def render(self, advertiser: str, minute: int, campaign: str | None = None) -> bytes:
        """One window's `campaigns` object, as JSON. Given a campaign, it holds no other."""
        only = None if campaign is None else utf8(campaign)
        return self._tally.render(utf8(advertiser), minute, only, self.tallies.types)

    def render_each(self, advertisers: list[str], minute: int, most_rows: int) -> list[bytes] | None:
        """`render` for many. None if they have over `most_rows` counts in all."""
        names, minutes = [*map(str.encode, advertisers)], repeat(minute)
        if sum(map(self._tally.size, names, minutes, repeat(minute + 1))) > most_rows:
            return None
        return [*map(self._tally.render, names, minutes, repeat(None), repeat(self.tallies.types))]

    def changed(
        self, since: int = 0, until: int = END_OF_TIME, among: list[str] | None = None, stamp: int = 0
    ) -> list[tuple[int, int, list[str]]]:
        """Each minute before `until` with a change stamped `since` or higher: its highest stamp, and whose those are.

        A change bears the highest `stamp` that was given before it.
        """
        return self._tally.changed(since, until, among, stamp)

    def table(self, start: int = 0, end: int = END_OF_TIME, dictionaries: bool = False) -> pa.Table:
        """All rows, as `Tallies.table` describes them."""
        return self.tallies.table(start, end, dictionaries)

    def digest(self, start: int, end: int) -> int:
        """A checksum of the range's counts, below 2**63, whatever order they arose in. 0 if there are none."""
        return self.tallies.digest(start, end)

    def forget(self, until: int) -> None:
        """Drop everything about the minutes before `until`."""
        self.tallies.forget(until)
        self._clicks.forget(until)

    @property
    def memory_bytes(self) -> int:
        return self.tallies.memory_bytes + self._clicks.memory_bytes()


def has_measures(schedule: Schedule) -> bool:
    """Whether any minute has a sum or a view."""
    return any(epoch.has_measures() for _, epoch in schedule)


def _cells(rows: pa.RecordBatch) -> tuple[Text, Text, NDArray[np.int64]]:
    minute = rows.column("minute").to_numpy().astype(np.int64)
    return Text.from_arrow(rows.column("advertiser")), Text.from_arrow(rows.column("campaign")), minute


def pieces_of(schedule: Schedule, start: int, end: int = END_OF_TIME) -> Iterator[Epoch]:
    """The epochs whose own rules and definition apply to some of the minutes [start, end)."""
    return (piece for _, _, piece in piece_ranges(schedule, start, end))


def by_epoch(columns: Columns, schedule: Schedule, where: Mask) -> Iterator[tuple[Epoch, Mask]]:
    """It visits only the epochs that have selected records, since late ones may lie thousands of epochs apart."""
    minute = columns.minute
    if schedule[-1][0] <= columns.span[0] and where.any():
        yield schedule[-1][1], where
        return
    while where.any():
        _, end, epoch = next(epoch_ranges(schedule, max(0, int(minute[where].min())), END_OF_TIME))
        yield epoch, where & (minute < end)
        where = where & (minute >= end)
