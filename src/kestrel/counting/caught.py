"""How many events each rule has caught. Timelines hold this, so it needs no NumPy."""

Caught = dict[str, tuple[int, int]]
"""Invalid impressions and clicks, by the first rule that they fail. Added types have entries of their own."""


def of_type(rule: str, type: str, events: int) -> Caught:
    return {f"/{type}/{rule}": (events, 0)}


def by_type(caught: Caught, rule: str) -> dict[str, int]:
    """The events of each added type that the rule has caught."""
    typed = ((key.split("/", 2), events) for key, (events, _) in sorted(caught.items()) if key.startswith("/"))
    return {type: events for (_, type, own), events in typed if own == rule}


def added(*all_caught: Caught) -> Caught:
    total: Caught = {}
    for caught in all_caught:
        for rule, (impressions, clicks) in caught.items():
            before = total.get(rule, (0, 0))
            total[rule] = before[0] + impressions, before[1] + clicks
    return total
