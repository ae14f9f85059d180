"""What the feed must still know of exact counts once their blocks have expired or been lost. Both parts are bounded."""

from bisect import bisect_right
from collections.abc import Iterable
from itertools import islice, takewhile
from operator import itemgetter

from kestrel.settings import END_OF_TIME

REVISIONS = 256
ADVERTISERS = 50_000

Revisions = list[tuple[int, int]]
"""(position, minute), both rising: exact counts changed at that position, as far back as that minute."""


def with_revision(revisions: Revisions, position: int, minute: int) -> Revisions:
    """Past the bound, the two nearest minutes become one, which may date a change later than it was."""
    kept = [*(each for each in revisions if each[1] < minute), (position, minute)]
    if len(kept) > REVISIONS:
        at = min(range(len(kept) - 1), key=lambda at: kept[at + 1][1] - kept[at][1])
        kept[at : at + 2] = [(kept[at + 1][0], kept[at][1])]
    return kept


def first_revised(revisions: Revisions, since: int) -> int:
    """No earlier minute has been amended or replayed after that position."""
    at = bisect_right(revisions, since, key=itemgetter(0))
    return revisions[at][1] if at < len(revisions) else END_OF_TIME


def note_advertisers(known: dict[str, int], names: Iterable[str], until: int, floor: int) -> list[str]:
    """`known` has, oldest first, the minute before which all of each advertiser's events lie.

    Returns those that it has dropped for lack of room.
    """
    for name in names:
        known[name] = max(until, known.pop(name, 0))
    gone = [*takewhile(lambda name: known[name] <= floor, known)]
    for name in (dropped := [*islice(known, max(len(gone), len(known) - ADVERTISERS))]):
        del known[name]
    return dropped[len(gone) :]
