"""The one form of all counts: a row has an advertiser, a name, a minute and four measures, which only ever add up.

A *space* says what a row's name and measures mean. In tables and blocks it is a prefix of the advertiser, so whatever
only carries, merges or stores rows needs no knowledge of it. See `journal/form-of-counts.md`.
"""

from enum import StrEnum
from functools import lru_cache
from typing import NamedTuple

Counts = tuple[int, int, int, int]
COUNT_NAMES = ("impressions", "clicks", "invalid_impressions", "invalid_clicks")

MARK = b"\xf8"
"""Begins every prefix. UTF-8 never holds this byte, so these rows sort after all of the campaigns' basic counts."""

LIMB_BITS = 17
"""An amount, in millionths, is cut into three limbs that are added up separately. So 64 bits hold 2**46 events."""
FINE_UNITS = 1000
"""Billionths in a millionth. What an amount has beyond its whole millionths is added up by itself, too."""

VIEW_KEYS = 10_000
OVERFLOW = ""
"""Where an advertiser's minute has more than `VIEW_KEYS` names in a view, all its rows there get this name."""


class SpacePart(StrEnum):
    """What the four measures are."""

    BASIC = ""
    """`COUNT_NAMES`. Every name that has any row in a minute has this one, if only with zeros."""
    COUNTED = "c"
    """An added type's valid and invalid events, in a minute that doesn't sum it."""
    SUMMED = "s"
    """A type's valid and invalid events in a minute that sums it, and the two low limbs of the sum."""
    RARE = "r"
    """What few summed events need: how many are missing their value, the high limb, and the further billionths."""


class Space(NamedTuple):
    view: str = ""
    """Without a view, a row's name is a campaign. In a view it is the key, as a JSON array."""
    type: str = ""
    part: SpacePart = SpacePart.BASIC

    @property
    def prefix(self) -> bytes:
        return MARK + f"{self.view}/{self.type}/{self.part}/".encode() if self != CAMPAIGNS else b""

    @property
    def second(self) -> "Space":
        """Its view's summed impressions. Nearly every name has those, so a tally keeps them beside the basic row."""
        return Space(self.view, "impression", SpacePart.SUMMED)

    @property
    def is_second(self) -> bool:
        return self[1:] == ("impression", SpacePart.SUMMED)

    @property
    def code(self) -> str:
        """`Cells.code`: a minute's basic counts have 32 bits, and its other measures 64."""
        return "I" if self.part == SpacePart.BASIC else "q"

    @property
    def event_measures(self) -> int:
        """So many of its first measures count events that no other space of its view counts."""
        if self.part == SpacePart.BASIC:
            return len(COUNT_NAMES)
        return 0 if self.part == SpacePart.RARE or f"{self.type}s" in COUNT_NAMES[:2] else 2


CAMPAIGNS = Space()


def split_space(key: bytes) -> tuple[Space, bytes]:
    """The space of a table's advertiser or a block's key, and what follows its prefix."""
    if not key.startswith(MARK):
        return CAMPAIGNS, key
    rest = key.split(b"/", 3)[3]
    return _space_with(key[: len(key) - len(rest)]), rest


@lru_cache(maxsize=1024)
def _space_with(prefix: bytes) -> Space:
    view, type, part, _ = prefix.removeprefix(MARK).decode().split("/")
    return Space(view, type, SpacePart(part))
