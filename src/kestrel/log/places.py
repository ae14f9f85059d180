"""An incarnation begins with the *place* of its folder, so a route remembers which folders its voters ran on.

A copy of a folder has another place. That matters after a crash: the copy may be older than the crash, and its
contents can't show that.
"""

_RECOVERED = "recovered"


def place_of(stamp_ns: int) -> str:
    """From a time that the file system gave to a file, and that a copy can't inherit."""
    return f"{stamp_ns % 0xFFFFFFFF:x}."


def is_on_copy(incarnation: str, earlier: str) -> bool:
    """If the earlier run named its place, then only that same place is the original."""
    now, then = (each.rpartition(".")[0] for each in (incarnation, earlier))
    return bool(then) and now != then


def after_recovery(incarnation: str) -> str:
    """What a rebuilt route calls this run. No replica answers to that name, but it still shows the place."""
    return before_recovery(incarnation) + _RECOVERED


def before_recovery(incarnation: str) -> str:
    return incarnation.removesuffix(_RECOVERED)
