"""What is left of one partition's budgets. It is part of a sheet, and works from the sheet's entries.

Putting every advertiser through the rule at each update would take a core. So arrays add up the most that new events
can have cost, and an advertiser goes through the rule only when that reaches what was left. The leader does the same
more coarsely, in `unsent.py`.
"""

import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import islice
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.archive.block import read_pages
from kestrel.archive.series import key_range, split_key
from kestrel.billing import balances, shortfalls, standing
from kestrel.billing.balances import Costs, History, Shortfalls
from kestrel.billing.books import View
from kestrel.billing.budgets import Plan, has_budgets, read_plan
from kestrel.billing.caps import OWN, ZERO, Balances, day_of
from kestrel.billing.spend.campaigns import Campaigns, Entries, Numbers
from kestrel.billing.spend.messages import Allowances, Snapshot, State
from kestrel.billing.spend.prices import Account, Lines, PriceList, add_lines, part_at
from kestrel.billing.tariff import read_tariff
from kestrel.counting.schedule import number_ranges
from kestrel.storage.store import FileStore

_SLACK = 1 - 1e-6
"""Far more than floats can be off by."""
PATIENT_S = 0.05
"""For how long a patient update reads earlier days again. After a replay, all advertisers together take seconds."""

Mask = NDArray[np.bool_]


class _Watched(NamedTuple):
    books: View
    plan: Plan
    opening: Balances
    """At the account's first minute. That is in yesterday, so that few late events fall before it."""
    account: Account
    today: int
    numbers: dict[str, int]
    """Of the campaigns that have a budget now."""
    lacking: Shortfalls
    """Those that end after the account's first minute. `opening` has the others."""
    has_shortfalls: bool

    @property
    def start(self) -> int:
        return self.account.parts[0].start


class Meter:
    def __init__(self, campaigns: Campaigns) -> None:
        self._campaigns, self._watched = campaigns, dict[int, _Watched]()
        self._last: Snapshot | None = None
        self._prices = PriceList({})
        self._exact: Lines | None = None
        """The lines of the blocks' counts, or None until those have been read."""
        self._reopened: set[int] = set()
        self.outdated: dict[int, bool] = {}
        """The advertisers whose `opening` must be read again, each with whether it seems to have spent a budget."""
        self._dearest = np.zeros((2, 0))
        """By advertiser, the highest price of an impression and of a click. Infinite if it prices types."""
        self._room, self._own_room = np.zeros(0), np.zeros(0)
        """By campaign and by advertiser: at least so much is left. Infinite without a budget, or once it is spent."""
        self._since: Numbers = np.zeros(0, np.int64)
        """By advertiser. An event before this minute can lower later bills, and so open a budget that is spent."""
        self._allowed = self._since
        """The advertisers of the last `allowances`."""
        self._undescribed: Mask = np.zeros(0, np.bool_)
        self._members, self._own_members = dict[int, str](), dict[int, str]()
        self._states: dict[tuple[str, str], tuple[str, int]] = {}
        """By advertiser and owner, each with the update that changed it, in that order."""
        self._closed: dict[str, set[str]] = defaultdict(set)
        """By advertiser, the owners that are not open."""
        self._update = 0

    @property
    def campaigns(self) -> int:
        """At most so many have their number only for its sake."""
        own = (len(part.campaigns) for each in self._watched.values() for part in each.account.parts)
        return sum(own) + sum(len(each.numbers) for each in self._watched.values())

    def edges(self) -> Iterator[tuple[str, list[int]]]:
        return ((each.books.advertiser, each.account.edges) for each in self._watched.values())

    def review(self, store: FileStore, snapshot: Snapshot) -> bool:
        """Opens the accounts whose terms or day have changed. Returns whether there were any."""
        last, self._last = self._last, replace(snapshot, live=[], books=[])
        if (history := snapshot.history) is None:
            return False
        due = {books.advertiser: books for books in snapshot.books if has_budgets(books)}
        for name in self._recounted(store, last, snapshot):
            self.outdated.setdefault(self._campaigns.advertiser(name), False)
        if last is None or (last.minute, last.start) != (snapshot.minute, snapshot.start):
            for each in self._watched.values():
                if each.account.valid_until <= snapshot.minute or each.start < snapshot.start:
                    due.setdefault(each.books.advertiser, each.books)
        for name, books in sorted(due.items()):
            number = self._campaigns.advertiser(name)
            before = self._watched.get(number) if self.outdated.pop(number, None) is None else None
            self._watched[number] = self._open(store, snapshot, history, books, before)
            self._reopened.add(number)
        if due:
            self._prices, self._exact = PriceList({n: each.account for n, each in self._watched.items()}), None
        return bool(due)

    def _recounted(self, store: FileStore, last: Snapshot | None, snapshot: Snapshot) -> Iterator[str]:
        """The advertisers whose counts may have changed in another way than by more events in their account."""
        if not (last and last.history and snapshot.history and self._watched):
            return
        old, new = last.history, snapshot.history
        epochs = [list(number_ranges(each.schedule, min(new.start, old.end), old.end)) for each in (old, new)]
        if epochs[0] != epochs[1] or (last.uncounted, last.incomplete) != (snapshot.uncounted, snapshot.incomplete):
            yield from (each.books.advertiser for each in self._watched.values())
        elif added := set(new.blocks).difference(old.blocks):
            starts = {each.books.advertiser: each.start for each in self._watched.values()}
            latest, earliest = max(starts.values()), min(block.start for block in added)
            for each in self._watched.values():  # Events that come back are in the account, and in its shortfall.
                if each.lacking and earliest < each.lacking[-1].end:
                    yield each.books.advertiser
            for block in (block for block in added if block.start < latest):
                for marks in read_pages(store.need([block])[0], block, "marks"):
                    rows = np.flatnonzero((marks.values[0] > last.position) & (marks.minute < latest))
                    for key, minute in zip(marks.key[rows].tolist(), marks.minute[rows].tolist(), strict=True):
                        if minute < starts.get(name := split_key(marks.keys[key])[0], 0):
                            yield name

    def _open(
        self, store: FileStore, snapshot: Snapshot, history: History, books: View, before: _Watched | None
    ) -> _Watched:
        filed, now = replace(books, volumes=snapshot.volumes), snapshot.minute
        plan = read_plan(store, filed, tariff := read_tariff(store, filed))
        today, end = day_of(now, tariff.tz)
        start = max(snapshot.start, min(day_of(today - 1, tariff.tz)[0], history.end))
        ends = shortfalls.possible_ends(store, history, filed)
        found = shortfalls.find(store, history, filed, plan) if ends else []
        if before and before.plan.version == plan.version and not (found or before.has_shortfalls):
            opening = balances.balances_at(store, history, filed, plan, start, (before.start, before.opening))
            lacking: Shortfalls = []
        else:
            opening, lacking = shortfalls.balances_at(store, history, filed, plan, start, found)
        # A shortfall is charged between two parts, and `_refresh` may find one that isn't there now.
        starts = sorted({*plan.stretches(start, end, [tariff.tz]), *(each for each in ends if start < each < end)})
        parts = [part_at(books.advertiser, tariff, first, now, self._campaigns) for first in starts]
        account = Account(b"", tariff.at(now).digits, parts, end, min([end, *(each for each in starts if each > now)]))
        names, prefix = [name for name in plan.at(now).limits if name != OWN], key_range(books.advertiser)[0]
        numbers = self._campaigns.numbers([prefix + name.encode() for name in names]).tolist()
        return _Watched(
            books, plan, opening, account, today, dict(zip(names, numbers, strict=True)), lacking, bool(found)
        )

    def update(
        self,
        store: FileStore,
        update: int,
        changes: Entries,
        blocks: Iterable[Entries] | None,
        live: Collection[Entries],
        wanted: str | None,
    ) -> None:
        """`blocks` are all that the sheet has, if they have changed or it `needs_blocks`.

        However patient the update is, it doesn't leave the `wanted` advertiser outdated.
        """
        self._update, campaigns = update, self._campaigns
        for name in self._last.unread_budgets if self._last else ():
            self._set_state(name, OWN, "unknown")
        if not self._watched:
            return
        if blocks is not None:
            self._exact = add_lines(self._prices.lines(Entries.joined(blocks), campaigns.owner))
        due = self._extend()
        owner, sizes = campaigns.owner, (len(campaigns), len(campaigns.advertisers))
        # By campaign and part, since events that only move between prices or days change what is left too.
        lines = add_lines(self._prices.lines(changes, owner))
        lines = lines.where((lines.impressions != 0) | (lines.clicks != 0))
        added, changed = np.array([lines.impressions, lines.clicks]), lines.campaign
        owners = owner.take(changed)
        most = (np.nan_to_num(self._dearest[:, owners], posinf=0) * added).sum(axis=0)
        self._room -= np.bincount(changed, most, sizes[0])
        self._own_room -= np.bincount(owners, most, sizes[1])
        due[owners[np.isinf(self._dearest[0].take(owners)) | (self._room.take(changed) <= 0)]] = True
        due |= self._own_room <= 0
        refreshed = self._refresh(store, due, campaigns.advertisers.get(wanted or OWN))
        due[refreshed] = due[owners[(added < 0).any(axis=0)]] = True
        due[owners[self._prices.starts(lines) < self._since.take(owners)]] = True
        self._undescribed[owners] = True
        self._undescribed |= due
        due[[*self.outdated]] = False
        # Describing all that a recount has outdated would hold up the stream, if one read of spend had to do it.
        self._describe(is_refreshed := np.isin(np.arange(len(due)), refreshed), live)
        self._evaluate(due & ~is_refreshed, live, describes=False)

    def _refresh(self, store: FileStore, is_urgent: Mask, wanted: int | None) -> list[int]:
        """Reads outdated openings: the wanted one, and then the urgent ones first. Returns whose they were."""
        if not (self.outdated and self._last and self._last.history):
            return []
        outdated, refreshed = self.outdated, list[int]()
        outdated.update((number, True) for number in np.flatnonzero(is_urgent).tolist() if number in outdated)
        deadline = time.monotonic() + (PATIENT_S if self._last.is_patient else np.inf)
        for number in sorted(outdated, key=lambda number: (number == wanted, outdated[number]), reverse=True):
            filed = replace((watched := self._watched[number]).books, volumes=self._last.volumes)
            plan = read_plan(store, filed, read_tariff(store, filed))  # The one it has may name volumes that are gone.
            found = shortfalls.find(store, self._last.history, filed, plan)
            opening, lacking = shortfalls.balances_at(store, self._last.history, filed, plan, watched.start, found)
            self._watched[number] = watched._replace(opening=opening, lacking=lacking, has_shortfalls=bool(found))
            refreshed.append(number)
            del outdated[number]
            if time.monotonic() >= deadline:
                break
        return refreshed

    @property
    def needs_blocks(self) -> bool:
        return bool(self._watched) and self._exact is None

    def _extend(self) -> Mask:
        """Makes room for new campaigns and advertisers. Returns which advertisers were opened."""
        campaigns, advertisers = len(self._campaigns), len(self._campaigns.advertisers)
        if more := campaigns - len(self._room):
            self._room = np.pad(self._room, (0, more), constant_values=np.inf)
        if more := advertisers - len(self._own_room):
            self._own_room = np.pad(self._own_room, (0, more), constant_values=np.inf)
            self._dearest = np.pad(self._dearest, ((0, 0), (0, more)))
            self._since, self._undescribed = np.pad(self._since, (0, more)), np.pad(self._undescribed, (0, more))
        opened = np.zeros(advertisers, np.bool_)
        for number in self._reopened:
            parts, opened[number] = self._watched[number].account.parts, True
            prices = [each.cpm for each in parts], [each.cpc for each in parts]
            cpm, cpc = (max(map(float, pa.concat_arrays(each).to_pylist())) for each in prices)
            self._dearest[:, number] = np.inf if any(part.types for part in parts) else (cpm / 1000, cpc)
        if self._reopened:
            ended = np.flatnonzero(opened.take(self._campaigns.owner))
            self._room[ended], self._reopened = np.inf, set()
            for campaign in ended.tolist():
                self._members.pop(campaign, None)
        return opened

    def _describe(self, due: Mask, live: Iterable[Entries]) -> None:
        self._evaluate(due, live, describes=True)
        self._undescribed &= ~due

    def _evaluate(self, due: Mask, live: Iterable[Entries], describes: bool) -> None:
        numbers = [number for number in np.flatnonzero(due).tolist() if number in self._watched]
        if not numbers or self._exact is None:
            return
        campaigns, costs = self._campaigns, defaultdict[int, Costs](lambda: defaultdict(dict))
        is_due = due.take(campaigns.owner)
        entries = Entries.joined(each.where(is_due.take(each.campaign)) for each in live)
        exact = self._exact.where(is_due.take(self._exact.campaign))
        lines = add_lines(exact, self._prices.lines(entries, campaigns.owner))
        for number, start, campaign, cost in self._prices.costs(lines, campaigns):
            costs[number][start][campaigns.texts[campaign]] = cost
        for number in numbers:
            self._apply_rule(number, costs[number], describes)

    def _apply_rule(self, number: int, costs: Costs, describes: bool) -> None:
        assert self._last is not None
        (books, plan, opening, account, today, numbers, lacking, _), now = self._watched[number], self._last.minute
        used, first = opening.copy(), max(today, plan.currency_since(now))
        earlier = {start: each for start, each in costs.items() if start < first}
        balances.bill(used, plan, earlier, [each for each in lacking if each.end <= first])
        shown = {start: each for start, each in costs.items() if first <= start <= now}
        shares = balances.bill(used, plan, shown, [each for each in lacking if first < each.end <= now])
        used.turn_to(now, terms := plan.at(now))
        doubt = standing.doubt(self._last.uncounted, self._last.incomplete, today, now)
        for owner in self._closed[books.advertiser] - terms.limits.keys():
            self._set_state(books.advertiser, owner, "open")
        self._own_room[number] = np.inf
        if OWN not in terms.limits:
            self._own_members.pop(number, None)
        for owner, limits in terms.limits.items():
            state, least = standing.state_of(lefts := used.left(owner, limits), doubt)
            self._set_state(books.advertiser, owner, state)
            room, members = (self._own_room, self._own_members) if owner == OWN else (self._room, self._members)
            room[at := numbers.get(owner, number)] = float(least) * _SLACK if least else np.inf
            if describes:
                billed = shares[owner].billed if owner in shares else ZERO
                described = standing.describe(limits, lefts, state, billed, account.digits)
                members[at] = "," + msgspec.json.encode(described)[1:-1].decode()
        latest = max(part.start for part in account.parts if part.start <= now)
        self._since[number] = latest if self._closed[books.advertiser] else 0

    def allowances(self) -> Allowances | None:
        """Once after each update."""
        if not self._watched:
            return None
        added = [*islice(self._watched, len(self._allowed), None)]
        self._allowed = numbers = np.append(self._allowed, np.array(added, np.int64))
        least, prices = self._own_room.copy(), self._dearest.T[numbers]
        np.minimum.at(least, self._campaigns.owner, self._room)
        amount, is_unbounded = least[numbers], np.isinf(prices[:, 0])
        amount[is_unbounded] = prices[is_unbounded] = 0
        names = [self._watched[number].books.advertiser for number in added]
        return Allowances(names, prices, amount, self._since[numbers])

    def _set_state(self, advertiser: str, owner: str, state: str) -> None:
        if state != self._states.get(key := (advertiser, owner), ("open",))[0]:
            self._states.pop(key, None)
            self._states[key] = state, self._update
            (self._closed[advertiser].discard if state == "open" else self._closed[advertiser].add)(owner)

    def states(self, after: int | None) -> Iterator[State]:
        """Those that have changed since an update, or else all that are not open."""
        for (advertiser, owner), (state, update) in reversed(self._states.items()):
            if after is not None and update <= after:
                return
            if after is not None or state != "open":
                yield State(advertiser, owner or None, state)

    def _to_describe(self, advertiser: str | None) -> Mask:
        if advertiser is None:
            return self._undescribed.copy()
        is_own: Mask = np.arange(len(self._undescribed)) == self._campaigns.advertisers.get(advertiser)
        return self._undescribed & is_own

    def has_described(self, advertiser: str | None) -> bool:
        return not self._to_describe(advertiser).any()

    def members(self, live: Iterable[Entries], advertiser: str | None) -> tuple[pa.Array, pa.Array] | None:
        """The JSON members of each campaign's budgets and of each advertiser's own, after a comma.

        Given an advertiser, only its own are brought up to date. None of those that are may be outdated.
        """
        if not self._watched:
            return None
        self._describe(self._to_describe(advertiser), live)
        both = (self._members, len(self._campaigns)), (self._own_members, len(self._campaigns.advertisers))
        campaigns, own = (pa.array([texts.get(at, "") for at in range(size)], pa.string()) for texts, size in both)
        return campaigns, own
