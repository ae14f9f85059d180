"""An incarnation begins with the place of its folder, so a route remembers which folders its voters ran on.

A copy of a crashed replica's folder may be older than the crash, and its contents can't show that.
"""


def place_of(born_ns: int) -> str:
    """From the time of birth of a file that is written once, or 0 if that is unknown."""
    return f"{born_ns % 0xFFFFFFFF:x}." if born_ns else ""


def is_on_copy(incarnation: str, earlier: str) -> bool:
    now, then = (each.rpartition(".")[0] for each in (incarnation, earlier))
    return bool(now and then) and now != then
