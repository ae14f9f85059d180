"""A recount in plain Python, written from docs/counting.md. It shares no code with the package."""

import ipaddress
import string
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Any

Event = dict[str, Any]
Counts = dict[tuple[str, str, int], tuple[int, ...]]
"""(advertiser, campaign, minute) to (impressions, clicks, invalid impressions, invalid clicks)."""

_LOWER = str.maketrans(string.ascii_uppercase, string.ascii_lowercase)


def minute_of(event: Event) -> int:
    return event["time"] // 60_000


def text_of(event: Event, field: str) -> str:
    return "" if event.get(field) is None else str(event[field])


def earlier_copies(log: list[Event], dedup_minutes: int) -> list[list[int]]:
    """For each record, the indexes of the earlier records that make it a duplicate."""
    seen, copies = defaultdict(list), []
    for index, event in enumerate(log):
        same = seen[text_of(event, "advertiser"), event["type"], text_of(event, "id")]
        copies.append([other for other in same if abs(minute_of(log[other]) - minute_of(event)) <= dedup_minutes])
        same.append(index)
    return copies


def in_networks(text: str, networks: Iterable[str]) -> bool:
    try:
        address = ipaddress.ip_address(text)
    except ValueError:
        return False
    forms = [address, getattr(address, "ipv4_mapped", None) or address]
    return "%" not in text and any(f in ipaddress.ip_network(n, strict=False) for n in networks for f in forms)


def is_blocked(event: Event, rules: dict[str, Any]) -> bool:
    publisher, server, agent = (text_of(event, field) for field in ("publisher", "server", "user_agent"))
    return bool(
        (publisher and publisher in rules.get("block_publishers", ()))
        or (server and server in rules.get("block_servers", ()))
        or any(word.translate(_LOWER) in agent.translate(_LOWER) for word in rules.get("block_user_agents", ()))
        or in_networks(text_of(event, "ip"), rules.get("block_ips", ()))
    )


def count(originals: Iterable[Event], rules_of: Callable[[int], dict[str, Any]]) -> Counts:
    """Counts records that are not duplicates, in log order. `rules_of` gives a minute's rules."""
    counts, clicks = defaultdict(lambda: [0, 0, 0, 0]), Counter()
    for event in originals:
        window = text_of(event, "advertiser"), text_of(event, "campaign"), minute_of(event)
        rules, click, user = rules_of(minute_of(event)), event["type"] == "click", text_of(event, "user")
        invalid = is_blocked(event, rules)
        if click and user and not invalid and rules.get("max_clicks_per_user") is not None:
            clicks[window, user] += 1
            invalid = clicks[window, user] > rules["max_clicks_per_user"]
        counts[window][click + 2 * invalid] += 1
    return {window: tuple(four) for window, four in counts.items()}


def recount(log: list[Event], dedup_minutes: int, rules_of: Callable[[int], dict[str, Any]]) -> Counts:
    copies = earlier_copies(log, dedup_minutes)
    return count((event for event, earlier in zip(log, copies, strict=True) if not earlier), rules_of)
