"""The counting definition in plain Python: the statement to read, and the recount that checks the native kernels.

It takes one event at a time, and shares no logic with the rest of the package.
"""

import ipaddress
import json
import re
import string
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from decimal import ROUND_HALF_EVEN, Decimal, localcontext
from functools import lru_cache
from typing import Any, Protocol

from msgspec.structs import replace

from kestrel.counting.epoch import Epoch, Rules, Sums, places_of, summed_field

Event = Mapping[str, Any]
Window = tuple[str, str, int]
"""Advertiser, campaign and minute."""
Table = dict[Window, tuple[int, ...]]
"""Impressions, clicks, invalid impressions and invalid clicks."""

VIEW_KEYS = 10_000

_BUILT_IN = ("impression", "click")
_NUMBER = re.compile(r"(-?(?:0|[1-9][0-9]*)(?:\.[0-9]+)?)(?:[eE]([-+]?[0-9]+))?")
_ASCII_LOWER = str.maketrans(string.ascii_uppercase, string.ascii_lowercase)


def text_of(event: Event, field: str) -> str:
    """Empty if the field is absent."""
    return "" if event.get(field) is None else str(event[field])


def minute_of(event: Event) -> int:
    return int(event["time"]) // 60_000


def originals(
    log: Iterable[Event], dedup_minutes: int, identity: Callable[[Event], object] = lambda event: text_of(event, "id")
) -> Iterator[Event]:
    """The records that are not duplicates. An earlier record makes one a duplicate even if it is one itself."""
    seen: dict[tuple[str, str, object], set[int]] = defaultdict(set)
    for event in log:
        minutes, minute = seen[text_of(event, "advertiser"), event["type"], identity(event)], minute_of(event)
        if not any(abs(earlier - minute) <= dedup_minutes for earlier in minutes):
            yield event
        minutes.add(minute)


class Judge(Protocol):
    """One epoch's rules, under one version of the definition."""

    click_cap: int | None

    def blocked(self, event: Event) -> bool:
        """Whether it fails a rule other than the click cap."""

    def clicker(self, click: Event) -> str:
        """Whose cap it uses up. Empty if it is exempt."""


def judged(events: Iterable[Event], judge_of: Callable[[int], Judge]) -> Iterator[tuple[Event, bool]]:
    """Takes records that are not duplicates, in log order. Says whether each is invalid under its minute's rules."""
    clicks: Counter[tuple[Window, str]] = Counter()
    for event in events:
        judge, click = judge_of(minute_of(event)), event["type"] == "click"
        invalid = judge.blocked(event)
        if click and not invalid and judge.click_cap is not None and (clicker := judge.clicker(event)):
            clicks[window_of(event), clicker] += 1
            invalid = clicks[window_of(event), clicker] > judge.click_cap
        yield event, invalid


def window_of(event: Event) -> Window:
    return text_of(event, "advertiser"), text_of(event, "campaign"), minute_of(event)


def count(events: Iterable[Event], judge_of: Callable[[int], Judge]) -> Table:
    """The four counts. A campaign that has only events of added types has four zeros."""
    counts: dict[Window, list[int]] = defaultdict(lambda: [0, 0, 0, 0])
    for event, invalid in judged(events, judge_of):
        counts[window_of(event)][(event["type"] == "click") + 2 * invalid] += event["type"] in _BUILT_IN
    return {window: tuple(four) for window, four in counts.items()}


def measure(
    verdicts: Iterable[tuple[Event, bool]], epoch_of: Callable[[int], Epoch], view: str = ""
) -> dict[Window, dict[str, Any]]:
    """The campaigns' counts with their `types`, as answers show them.

    Given a view, a window has a key as JSON in place of its campaign, or nothing if the minute has too many keys.
    """
    windows: dict[tuple[str, int], dict[str, list[tuple[Event, bool]]]] = defaultdict(lambda: defaultdict(list))
    for event, invalid in verdicts:
        advertiser, name, minute = window_of(event)
        if view:
            if view not in epoch_of(minute).views:
                continue
            key = [key_of(field_of(event, field)) for field in epoch_of(minute).views[view]]
            name = json.dumps(key, ensure_ascii=False, separators=(",", ":"))
        windows[advertiser, minute][name].append((event, invalid))
    figures: dict[Window, dict[str, Any]] = {}
    for (advertiser, minute), rows in windows.items():
        if view and len(rows) > VIEW_KEYS:
            rows = {"": [verdict for own in rows.values() for verdict in own]}
        figures |= {(advertiser, name, minute): _figures(own, epoch_of(minute).sums) for name, own in rows.items()}
    return figures


def _figures(verdicts: list[tuple[Event, bool]], sums: Sums) -> dict[str, Any]:
    events = Counter((event["type"], invalid) for event, invalid in verdicts)
    figures: dict[str, Any] = {f"{name}s": events[name, False] for name in _BUILT_IN}
    figures |= {f"invalid_{name}s": events[name, True] for name in _BUILT_IN}
    for name in sorted({name for name, _ in events if name in sums or name not in _BUILT_IN}):
        own: dict[str, Any] = {"count": events[name, False], "invalid": events[name, True]}
        if name in sums:
            valid = [event for event, invalid in verdicts if event["type"] == name and not invalid]
            amounts = [amount_of(field_of(event, summed_field(sums[name])), places_of(sums[name])) for event in valid]
            with localcontext(prec=50):
                total = f"{sum(filter(None, amounts), Decimal(0)):.9f}"
            own |= {"sum": re.sub("0{1,3}$", "", total), "missing": amounts.count(None)}
        figures.setdefault("types", {})[name] = own
    return figures


class _Fractional(str):
    """The text of a JSON number that has a fraction or an exponent."""


_decode = json.JSONDecoder(parse_int=str, parse_float=_Fractional).decode


def field_of(event: Event, name: str) -> object:
    """A number is given as its text. An archived record has its further fields in `extra`, as JSON."""
    if name in ("type", "advertiser", "campaign", "publisher", "server"):
        return text_of(event, name)
    text = (event.get("extra") or "{}") if "position" in event else json.dumps({name: event.get(name)})
    return _decode(text).get(name)


def key_of(value: object) -> str | None:
    """Text or an integer's digits, of 1 to 128 bytes."""
    return value if type(value) is str and 1 <= len(value.encode()) <= 128 else None


def amount_of(value: object, places: int = 9) -> Decimal | None:
    """A JSON number, or text that spells one, from 0 to below 10**9. It is rounded half to even to those places."""
    if not (isinstance(value, str) and (number := _NUMBER.fullmatch(value))):
        return None
    exponent = max(-100_000, min(100_000, Decimal(number[2] or 0)))  # No event is long enough to make up for more.
    exact = Decimal(f"{number[1]}e{exponent}")
    return exact.copy_abs().quantize(Decimal(10) ** -places, ROUND_HALF_EVEN) if 0 <= exact < 10**9 else None


class Version1:
    """The built-in rules. A custom rule is its own statement, and is not repeated here."""

    def __init__(self, rules: Rules) -> None:
        self.click_cap = rules.max_clicks_per_user
        self._publishers = set(rules.block_publishers) - {""}
        self._servers = set(rules.block_servers) - {""}
        self._users = set(rules.block_users) - {""}
        self._words = {word.translate(_ASCII_LOWER) for word in rules.block_user_agents}
        self._word_lengths = {len(word) for word in self._words}
        self._ips = set(rules.block_ips)
        self._networks = _networks(tuple(text for text in rules.block_ips if "/" in text or ":" in text))
        """An IPv4 address has only one spelling, so it needs no parsing."""
        self.blocks_agent = lru_cache(maxsize=4096)(self._blocks_agent)

    def blocked(self, event: Event) -> bool:
        return (
            text_of(event, "publisher") in self._publishers
            or text_of(event, "server") in self._servers
            or text_of(event, "user") in self._users
            or self.blocks_agent(text_of(event, "user_agent"))
            or (bool(self._ips) and self.blocks_ip(text_of(event, "ip")))
        )

    def clicker(self, click: Event) -> str:
        return text_of(click, "user")

    def blocks_ip(self, text: str) -> bool:
        """`::ffff:a.b.c.d` also lies in the networks of `a.b.c.d`. An address with a zone is in none."""
        try:
            address = ipaddress.ip_address(text)
        except ValueError:
            return False
        forms = [address, getattr(address, "ipv4_mapped", None) or address]
        return "%" not in text and (
            str(forms[-1]) in self._ips
            or any(
                form.version == version and int(form) >> host_bits in prefixes
                for (version, host_bits), prefixes in self._networks.items()
                for form in forms
            )
        )

    def _blocks_agent(self, agent: str) -> bool:
        agent = agent.translate(_ASCII_LOWER)
        pieces = (agent[at : at + length] for length in self._word_lengths for at in range(len(agent) - length + 1))
        return bool(agent) and not self._words.isdisjoint(pieces)


class Version1000002(Version1):
    """Version 1, with addresses and users read as ad servers really log them."""

    NOBODY = ("00000000-0000-0000-0000-000000000000", "null", "undefined")
    SPACES = "".join(map(chr, range(ord(" ") + 1)))

    def __init__(self, rules: Rules) -> None:
        super().__init__(replace(rules, block_ips=_unmap_all(tuple(rules.block_ips))))

    def blocked(self, event: Event) -> bool:
        return super().blocked({**event, "user": self.clicker(event)})

    def clicker(self, click: Event) -> str:
        return "" if text_of(click, "user") in self.NOBODY else text_of(click, "user")

    def blocks_ip(self, text: str) -> bool:
        """Any address of a list. A port may follow a bracket, or an address with dots."""
        for item in text.split(","):
            item = re.sub(r"(?s)\A(.*\]|(?=.*\.).*):[0-9]+\Z", r"\1", item.strip(self.SPACES))
            item = item[1:-1] if item.startswith("[") and item.endswith("]") else item
            if "/" not in item and super().blocks_ip(_unmap(item).partition("/")[0]):
                return True
        return False


def _unmap(text: str) -> str:
    """An address or network within `::ffff:0:0/96` is the IPv4 one of its last 32 bits."""
    try:
        network = ipaddress.IPv6Network(text, strict=False)
    except ValueError:
        return text
    ipv4 = network.network_address.ipv4_mapped
    return text if ipv4 is None or "%" in text else f"{ipv4}/{network.prefixlen - 96}"


@lru_cache(maxsize=1)
def _unmap_all(listed: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(_unmap(text) if ":" in text else text for text in listed)


@lru_cache(maxsize=1)
def _networks(listed: tuple[str, ...]) -> dict[tuple[int, int], set[int]]:
    """The networks' leading bits, by IP version and by how many bits follow, since a list may be very long."""
    prefixes: dict[tuple[int, int], set[int]] = defaultdict(set)
    for text in listed:
        network = ipaddress.ip_network(text, strict=False)
        host_bits = network.max_prefixlen - network.prefixlen
        prefixes[network.version, host_bits].add(int(network.network_address) >> host_bits)
    return prefixes


VERSIONS: dict[int, Callable[[Rules], Judge]] = {1: Version1, 1_000_002: Version1000002}
"""Every built-in version of the definition."""
