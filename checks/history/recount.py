"""The documented counting rules, applied plainly to one advertiser's raw log."""

import bisect
import functools
import ipaddress
import itertools
import math
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from .check_ingest import Fates
from .events import CAMPAIGNS, PLACEHOLDERS, PROFILES, Profile
from .record import CAPPED, DUPLICATE, MINUTE, VALID, VERDICTS, Counts, Log, Record

_STRIDE = 2048
_CELLS = range(4 * len(CAMPAIGNS))
_CLICK = [each.type == "click" for each in PROFILES]
AS_LOGGED = 1000002
"""The built-in version that reads addresses and users as ad servers log them."""
_Address = ipaddress.IPv4Address | ipaddress.IPv6Address
_network = functools.cache(ipaddress.ip_network)


def _hosts(text: str) -> Iterator[str]:
    for item in map(str.strip, text.split(",")):
        if item.startswith("["):
            yield item[1:].partition("]")[0]
        else:
            yield item.partition(":")[0] if item.count(":") == 1 else item


def _addresses(text: str, definition: int) -> Iterator[_Address]:
    """Each address in an event's `ip`, in every form under which a rule can match it."""
    for host in _hosts(text) if definition == AS_LOGGED else [text]:
        try:
            address = ipaddress.ip_address(host)
        except ValueError:
            continue
        yield address
        if isinstance(address, ipaddress.IPv6Address):
            yield address.ipv4_mapped or address
        elif definition == AS_LOGGED:
            yield ipaddress.IPv6Address(f"::ffff:{address}")


def first_rule(event: Profile, rules: dict[str, Any], definition: int = 1) -> str | None:
    """In the documented order."""
    if event.publisher in rules.get("block_publishers", ()):
        return "block_publishers"
    if event.server in rules.get("block_servers", ()):
        return "block_servers"
    if any(word.lower() in (event.user_agent or "").lower() for word in rules.get("block_user_agents", ())):
        return "block_user_agents"
    networks = [_network(each, strict=False) for each in rules.get("block_ips", ())]
    if any(address in network for address in _addresses(event.ip or "", definition) for network in networks):
        return "block_ips"
    return "block_users" if event.user in rules.get("block_users", ()) else None


def is_blocked(event: Profile, rules: dict[str, Any], definition: int = 1) -> bool:
    return first_rule(event, rules, definition) is not None


class Judge:
    """One epoch's rules. A verdict is a cell: four for each campaign, in the order of `Counts`."""

    def __init__(self, rules: dict[str, Any], definition: int = 1) -> None:
        self._rules, self.definition = rules | {"block_users": {*rules.get("block_users", ())}}, definition
        self._nobody = [None, *PLACEHOLDERS] if definition == AS_LOGGED else [None]

    @functools.cached_property
    def _codes(self) -> list[int]:
        return [VERDICTS.index(first_rule(each, self._rules, self.definition) or "valid") for each in PROFILES]

    @functools.cached_property
    def _cells(self) -> list[int]:
        return [
            4 * CAMPAIGNS.index(each.campaign) + (each.type == "click") + 2 * (code != VALID)
            for each, code in zip(PROFILES, self._codes, strict=True)
        ]

    def blocks(self, profile: int) -> bool:
        return self._codes[profile] != VALID

    def verdicts(self, profiles: "array[int]") -> bytes:
        """As places in `VERDICTS`."""
        judged = zip(profiles, self.minute(profiles), strict=True)
        return bytes(self._codes[profile] or (CAPPED if cell % 4 > 1 else VALID) for profile, cell in judged)

    def minute(self, profiles: "array[int]") -> bytearray:
        cells = bytearray(map(self._cells.__getitem__, profiles))
        if (cap := self._rules.get("max_clicks_per_user")) is not None:
            clicks: Counter[tuple[str | None, str]] = Counter()
            for index, cell in enumerate(cells):
                if cell % 4 == 1 and (user := (event := PROFILES[profiles[index]]).user) not in self._nobody:
                    clicks[user, event.campaign] += 1
                    if clicks[user, event.campaign] > cap:
                        cells[index] += 2
        return cells


class Minute:
    """A window's records that are not duplicates, in log order. Any right answer counts the first so many of them."""

    def __init__(self) -> None:
        self.positions = array("q")
        self.profiles = array("H")
        self.saved_at = array("d")
        self._judged: dict[Judge, tuple[bytearray, list[list[int]]]] = {}
        self._verdicts: dict[Judge, bytes] = {}

    def verdicts(self, judge: Judge) -> bytes:
        if judge not in self._verdicts:
            self._verdicts[judge] = judge.verdicts(self.profiles)
        return self._verdicts[judge]

    def verdict_at(self, position: int, judge: Judge) -> int:
        """Of a record of this minute. One that is not among those counted is a duplicate."""
        rank = self.through(position) - 1
        return self.verdicts(judge)[rank] if rank >= 0 and self.positions[rank] == position else DUPLICATE

    def through(self, position: int) -> int:
        return bisect.bisect_right(self.positions, position)

    @functools.cached_property
    def _earliest(self) -> "array[float]":
        return array("d", itertools.accumulate(reversed(self.saved_at), min, initial=math.inf))[::-1]

    def first_omission(self, counted: int) -> float:
        """When the first event was saved that an answer with so many records leaves out."""
        return self._earliest[min(counted, len(self.positions))]

    def saved_before(self, moment: float) -> int:
        """How many records an answer needs, so as to leave out none that was saved before then."""
        return bisect.bisect_left(self._earliest, moment)

    def counts(self, judge: Judge, counted: int) -> Counts:
        if judge not in self._judged:
            cells, sums = judge.minute(self.profiles), [[0] * len(_CELLS)]
            for start in range(0, len(cells), _STRIDE):
                sums.append([sums[-1][cell] + cells.count(cell, start, start + _STRIDE) for cell in _CELLS])
            self._judged[judge] = cells, sums
        cells, sums = self._judged[judge]
        strides = min(counted, len(cells)) // _STRIDE
        n = [sums[strides][cell] + cells.count(cell, strides * _STRIDE, counted) for cell in _CELLS]
        counts = {name: (n[4 * i], n[4 * i + 1], n[4 * i + 2], n[4 * i + 3]) for i, name in enumerate(CAMPAIGNS)}
        return {name: tally for name, tally in counts.items() if any(tally)}


def recount(record: Record, log: Log, fates: Fates) -> defaultdict[int, Minute]:
    """By the start of each minute."""
    events, reach = record.events, record.settings.dedup_window_ms
    minutes: defaultdict[int, Minute] = defaultdict(Minute)
    earlier: dict[int, tuple[tuple[int, int], ...]] = {}
    for position, serial in zip(log.positions, log.serials, strict=True):
        start, profile = events.time[serial] // MINUTE * MINUTE, events.profile[serial]
        identity = 2 * events.key[serial] + _CLICK[profile]
        before = earlier.get(identity, ())
        near = before and [each for each in before if abs(each[0] - start) <= reach]
        if not near:
            minute = minutes[start]
            earlier[identity] = (*before, (start, len(minute.positions)))
            minute.positions.append(position)
            minute.profiles.append(profile)
            minute.saved_at.append(fates.saved_at[serial])
            continue
        if all(each[0] != start for each in near):
            earlier[identity] = (*before, (start, -1))
        # A saved duplicate vouches for its original, if only one record can be meant.
        if len(near) == 1 and near[0][1] >= 0:
            saved_at, rank = minutes[near[0][0]].saved_at, near[0][1]
            saved_at[rank] = min(saved_at[rank], fates.saved_at[serial])
    return minutes
