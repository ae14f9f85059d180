"""One partition's spend, which the `spend` worker keeps between jobs. An update reads only what has changed.

All of it can be computed again from the timeline and the fold, so a lost sheet costs only time.
"""

import secrets
import time
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby, zip_longest
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from kestrel.archive.block import read_pages
from kestrel.archive.minutes import Minutes
from kestrel.archive.scan import Selection
from kestrel.archive.series import key_range
from kestrel.billing.books import View
from kestrel.billing.documents import Pieces, in_pieces
from kestrel.billing.spend.campaigns import Campaigns, Entries, Numbers
from kestrel.billing.spend.exact import read_block
from kestrel.billing.spend.messages import Allowances, ReadSpend, ReadStates, Snapshot
from kestrel.billing.spend.meter import Meter
from kestrel.billing.spend.prices import Account, PriceList, add_lines, as_text, open_account
from kestrel.billing.spend.types import join
from kestrel.billing.tariff import read_tariff
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range

UNUSED_S = 180.0
SPARE_CAMPAIGNS = 100_000
"""A sheet begins again once the campaigns that have ended exceed the others by this many."""
_MOST_UNADDED = 4
"""While only the stream reads a sheet, changes are dropped after so many updates, and totals begin again."""
_NAMES = "advertiser", "campaign"


class Written(NamedTuple):
    version: tuple[int, int]
    """The sheet, and its update."""
    advertisers: Pieces
    """Empty if the spend of all was asked for, and the sheet is behind."""
    unknown: list[str]
    allowances: Allowances | None = None
    """After an update, if anyone has budgets."""
    is_behind: bool = False
    """After a patient update: some states may still be those from before a recount."""


class Sheet:
    def __init__(self) -> None:
        self.id, self.updates, self.used = secrets.randbits(48), 0, 0.0
        self.is_bloated = False
        self.unpriced: frozenset[str] = frozenset()
        self._campaigns = Campaigns()
        self._books: dict[str, View] = {}
        self._accounts: dict[int, Account] = {}
        self._unknown: set[str] = set()
        self._unreadable: list[Range] = []
        self._reviewed = -1
        self._edges: dict[str, set[int]] = {}
        self._cuts: dict[int, list[str]] = {}
        self._blocks: dict[tuple[str, Range], Entries] = {}
        self._outdated: list[Entries] = []
        self._emptied: set[str] = set()
        self._live: dict[int, Entries] = {}
        self.meter = Meter(self._campaigns)
        self._unadded: list[Entries] | None = []
        """The changes that the totals lack. None if they must be added up anew."""
        self._is_repriced, self._added_up, self._due_unreadable = False, 0, self._unreadable
        self._prices = PriceList({})
        self._lines = self._prices.lines(Entries.joined([]), self._campaigns.owner)
        self._totals = self._prices.totals(self._lines, self._campaigns)
        self._openings = self._closings = pa.array([], pa.binary())
        """Each advertiser's JSON before its campaigns, and after them."""
        self._digits: Numbers = np.empty(0, np.int64)
        """Of each advertiser's minor unit. -1 for one that has no rates, or is unknown."""
        self._opened = self._changed = self._digits
        """The update in which each advertiser's opening last changed, and each campaign's totals."""
        self._written: dict[tuple[str | None, int | None], Pieces] = {}

    def update(self, store: FileStore, snapshot: Snapshot, wanted: str | None = None) -> None:
        self.updates, self.unpriced = self.updates + 1, snapshot.unpriced
        campaigns = self._campaigns
        repriced = self._review_accounts(store, snapshot)
        if self.meter.review(store, snapshot) or repriced:
            self._cut_blocks()
        exact = [*self._read_blocks(store, snapshot)]
        changes = Entries.joined([*exact, *self._read_live(snapshot)])
        self._read_vanished(store, snapshot)
        campaigns.extend()
        blocks = self._blocks.values() if exact or self.meter.needs_blocks else None
        self.meter.update(store, self.updates, changes, blocks, self._live.values(), wanted)
        is_anew = repriced or self._unadded is None or len(self._unadded) >= _MOST_UNADDED
        self._unadded = None if is_anew else [*(self._unadded or ()), changes]
        self._is_repriced, self._due_unreadable = self._is_repriced or repriced, snapshot.unreadable
        if repriced:  # At each midnight, at least.
            active = np.count_nonzero(np.bincount(self._all_entries().campaign))
            named = sum(len(part.campaigns) for each in self._accounts.values() for part in each.parts)
            self.is_bloated = len(campaigns) > 2 * (int(active) + named + self.meter.campaigns) + SPARE_CAMPAIGNS

    def _add_up(self, advertiser: str | None) -> None:
        campaigns, repriced = self._campaigns, self._is_repriced
        if self._unadded is None:
            self._lines = add_lines(self._prices.lines(self._all_entries(), campaigns.owner))
        else:
            self._lines = add_lines(self._lines, self._prices.lines(Entries.joined(self._unadded), campaigns.owner))
        self._unadded, self._is_repriced, self._added_up = [], False, self.updates
        before, self._totals = self._totals, self._prices.totals(self._lines, campaigns)
        own = pa.repeat("", len(campaigns.advertisers))
        if members := self.meter.members(self._live.values(), advertiser):
            listed, own = self._totals.is_listed | np.asarray(pc.not_equal(members[0], "")), members[1]
            self._totals = self._totals._replace(others=join(self._totals.others, members[0]), is_listed=listed)

        known, now = len(before.clicks), self._totals
        changed = now.is_listed.copy()
        changed[:known] &= ~before.is_listed
        changed[:known] |= (before.impressions != now.impressions[:known]) | (before.clicks != now.clicks[:known])
        for old, new in (before.amount, now.amount), (before.others, now.others):
            changed[:known] |= pc.not_equal(old, new[:known]).to_numpy(zero_copy_only=False)
        changed |= self._review_listing(self._due_unreadable, repriced).take(campaigns.owner)
        closings, self._closings = self._closings, _join(b"}", own, b"}")
        self._opened[: len(closings)][np.asarray(pc.not_equal(closings, self._closings[: len(closings)]))] = (
            self.updates
        )
        self._changed = np.where(changed, self.updates, _padded(self._changed, len(campaigns)))
        self._written.clear()

    def write(self, request: ReadSpend | ReadStates) -> Written:
        if isinstance(request, ReadStates):
            states = self.meter.states(request.seen[1] if request.seen and request.seen[0] == self.id else None)
            return Written((self.id, self.updates), in_pieces(msgspec.msgpack.encode([*states])), [])
        if request.advertiser is None and self.meter.outdated:
            return Written((self.id, self.updates), [], [])
        if self._added_up != self.updates or not self.meter.has_described(request.advertiser):
            self._add_up(request.advertiser)
        after = None
        if request.after:  # Nothing is known about what another sheet showed, so everything has changed.
            after = request.after.update if request.after.sheet == self.id else -1
        if (key := (request.advertiser, after)) not in self._written:
            if len(self._written) >= 8:
                self._written.clear()
            self._written[key] = in_pieces(self._as_json(*key))
        unknown = self._unknown | self.unpriced
        unknown = unknown if request.advertiser is None else unknown & {request.advertiser}
        return Written((self.id, self.updates), self._written[key], sorted(unknown))

    def _review_accounts(self, store: FileStore, snapshot: Snapshot) -> bool:
        """Opens those whose books have changed, or whose day or prices have ended. Returns whether there were any."""
        due = {books.advertiser: books for books in snapshot.books}
        self._books |= due
        if snapshot.minute != self._reviewed:
            self._reviewed, numbers = snapshot.minute, self._campaigns.advertisers
            for name, books in self._books.items():
                if name not in due and self._accounts[numbers[name]].valid_until <= snapshot.minute:
                    due[name] = books
        if not due:
            return False
        for name, books in sorted(due.items()):
            tariff, number = (
                read_tariff(store, replace(books, volumes=snapshot.volumes)),
                self._campaigns.advertiser(name),
            )
            self._accounts[number] = open_account(name, tariff, snapshot.minute, self._campaigns)
        self._prices = PriceList(self._accounts)
        return True

    def _cut_blocks(self) -> None:
        """Forgets the blocks that an account now cuts in another place."""
        edges = {name: set(self._accounts[self._campaigns.advertisers[name]].edges) for name in self._books}
        for name, more in self.meter.edges():
            edges[name].update(more)
        new_cuts = {cut for name, own in edges.items() for cut in own.difference(self._edges.get(name, ()))}
        for block, (start, end) in list(self._blocks):
            if any(start < cut < end for cut in new_cuts):
                self._outdated.append(self._blocks.pop((block, (start, end))))
        self._edges, self._cuts = edges, defaultdict(list)
        for name, own in edges.items():
            for cut in own:
                self._cuts[cut].append(name)

    def _read_blocks(self, store: FileStore, snapshot: Snapshot) -> Iterator[Entries]:
        """Yields what is added, and the negative of what is taken away."""
        before, self._blocks = self._blocks, {}
        for block, minutes in snapshot.blocks:
            if (entries := before.pop((block.name, minutes), None)) is None:
                yield (entries := read_block(store.need([block])[0], block, minutes, self._cuts, self._campaigns))
            self._blocks[block.name, minutes] = entries
        yield from map(Entries.negated, [*before.values(), *self._outdated])
        self._outdated = []

    def _read_live(self, snapshot: Snapshot) -> Iterator[Entries]:
        """The same. Each minute's entries are kept by themselves, as few of the older minutes' change."""
        campaigns = self._campaigns
        for minute in [minute for minute in self._live if minute < snapshot.live_from]:
            yield self._live.pop(minute).negated()
        for minute, pieces in groupby(snapshot.live, attrgetter("minute")):
            before, added, replaced = self._live.get(minute, Entries.joined([])), [], list[int]()
            for live in pieces:
                added.append(campaigns.entries_of(live))
                replaced += map(campaigns.advertiser, live.advertisers)
            campaigns.extend()
            outdated = np.isin(campaigns.owner.take(before.campaign), replaced)
            self._live[minute] = Entries.joined([before.where(~outdated), *added])
            yield from (before.where(outdated).negated(), *added)

    def _read_vanished(self, store: FileStore, snapshot: Snapshot) -> None:
        """Numbers the campaigns that another sheet may have shown, and that no block or fold names any more."""
        for file in snapshot.emptied:
            if file.name not in self._emptied:
                for rows in read_pages(store.need([file])[0], file, "counts"):
                    self._campaigns.numbers(rows.keys)
        self._emptied = {file.name for file in snapshot.emptied}
        if shown := snapshot.shown:
            selection = Selection(Minutes(shown.exact_until, END_OF_TIME), through=shown.position)
            for part in selection.parts(store, snapshot.archives):
                names = selection.read(part, _NAMES).group_by(_NAMES, use_threads=False).aggregate([]).to_pylist()
                self._campaigns.numbers([key_range(each["advertiser"], each["campaign"])[0] for each in names])

    def _all_entries(self) -> Entries:
        return Entries.joined([*self._blocks.values(), *self._live.values()])

    def _review_listing(self, unreadable: list[Range], repriced: bool) -> np.typing.NDArray[np.bool_]:
        """Returns, by advertiser, whether it is new, has a new day or currency, or can be read again."""
        advertisers = self._campaigns.advertisers
        if not repriced and len(advertisers) == len(self._opened) and unreadable == self._unreadable:
            return np.zeros(len(advertisers), np.bool_)
        self._unreadable, self._unknown, listed = unreadable, set(), list[Account | None]()
        for name, number in advertisers.items():
            account = self._accounts.get(number)
            if account and any(start < account.end and account.parts[0].start < end for start, end in unreadable):
                self._unknown.add(name)
            listed.append(None if name in self._unknown else account)
        before, openings = self._openings.to_pylist(), [each.opening if each else b"" for each in listed]
        is_new = np.array([opening != old for opening, old in zip_longest(openings, before, fillvalue=b"")], np.bool_)
        self._openings = pa.array(openings, pa.binary())
        self._digits = np.array([each.digits if each else -1 for each in listed], np.int64)
        self._opened = np.where(is_new, self.updates, _padded(self._opened, len(advertisers)))
        return is_new

    def _as_json(self, advertiser: str | None, after: int | None) -> bytes:
        campaigns, totals, wanted = self._campaigns, self._totals, self._digits >= 0
        if advertiser is not None:
            wanted &= np.arange(len(wanted)) == campaigns.advertisers.get(advertiser)
        chosen = wanted.take(campaigns.owner) & (totals.is_listed if after is None else self._changed > after)
        chosen &= campaigns.pair < 0  # The other numbers hold a campaign's further measures, under its name.
        rows = campaigns.by_owner[chosen.take(campaigns.by_owner)]
        owners = campaigns.owner.take(rows)
        members = _join(
            campaigns.names.take(rows),
            b':{"impressions":',
            pa.array(totals.impressions.take(rows)).cast(pa.string()),
            b',"clicks":',
            pa.array(totals.clicks.take(rows)).cast(pa.string()),
            b',"amount":"',
            as_text(totals.amount.take(rows), self._digits.take(owners)),
            b'"',
            totals.others.take(rows),
            b"}",
        )
        sizes = np.bincount(owners, minlength=len(wanted))
        if after is not None:
            wanted &= (sizes > 0) | (self._opened > after)
        listed = _join(
            self._openings.filter(wanted), _with_commas(members, sizes[wanted]), self._closings.filter(wanted)
        )
        return bytes(_with_commas(listed, np.array([len(listed)]))[0].as_py())


def _padded(numbers: Numbers, length: int) -> Numbers:
    return np.pad(numbers, (0, length - len(numbers)))


def _join(*texts: pa.Array | bytes) -> pa.Array:
    return pc.binary_join_element_wise(
        *(each if isinstance(each, bytes) else each.cast(pa.binary()) for each in texts), b""
    )


def _with_commas(texts: pa.Array, sizes: Numbers) -> pa.Array:
    """Joins runs of those sizes."""
    return pc.binary_join(pa.ListArray.from_arrays(np.append(0, sizes.cumsum()).astype(np.int32), texts), b",")


_sheets: dict[int, Sheet] = {}


def write_spend(store: FileStore, request: ReadSpend | ReadStates, basis: Snapshot | tuple[int, int]) -> Written | None:
    """The job. It gives None if the sheet that `basis` follows, or names, is not here: then start from nothing."""
    now, follows = time.monotonic(), basis.follows if isinstance(basis, Snapshot) else basis
    for partition in [partition for partition, each in _sheets.items() if now - each.used > UNUSED_S]:
        del _sheets[partition]
    sheet = _sheets.pop(request.partition, None) if follows else Sheet()  # A failed update leaves no sheet behind.
    if sheet is None or sheet.is_bloated or follows not in (None, (sheet.id, sheet.updates)):
        return None
    if isinstance(basis, Snapshot):
        if follows and basis.unpriced != sheet.unpriced:
            return None
        sheet.update(store, basis, request.advertiser if isinstance(request, ReadSpend) else None)
    sheet.used, _sheets[request.partition] = now, sheet
    written = sheet.write(request)
    if not isinstance(basis, Snapshot):
        return written
    return written._replace(allowances=sheet.meter.allowances(), is_behind=bool(sheet.meter.outdated))
