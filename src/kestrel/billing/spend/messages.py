"""What a gateway, a leader and its worker say to each other about spend."""

from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from kestrel.billing.balances import History
from kestrel.billing.books import View
from kestrel.billing.relay import Document
from kestrel.counting.cells import Cells
from kestrel.counting.spaces import CAMPAIGNS, Space
from kestrel.serving.render import Watermark
from kestrel.settings import END_OF_TIME
from kestrel.timeline.absences import Range
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

FRESHNESS = b"\xfe"
"""Stands in each advertiser's JSON where the gateway puts `as_of` and `stale`. UTF-8 never holds this byte."""
CURSOR_MINUTES = 23 * 60
KNOWN_MINUTES = CURSOR_MINUTES + 25 * 60
"""Any campaign that a cursor's holder has seen with spend had events within this time, so it can be sent as zero."""


class Place(Struct, frozen=True, array_like=True):
    """One partition's part of a cursor."""

    sheet: int
    update: int
    position: int
    minute: int
    exact_until: int = END_OF_TIME
    definition: int = 0
    """That of the open windows."""


@topic(0x976F9132)
class ReadSpend(Struct, frozen=True):
    partition: int
    advertiser: str | None
    after: Place | None


class Spend(Struct, frozen=True):
    watermark: Watermark
    waited_s: float
    """From the request's arrival to the snapshot."""
    place: Place
    advertisers: Document
    """JSON objects, with commas between them."""
    unknown: list[str]


@topic(0x6F2A84D7)
class ReadStates(Struct, frozen=True):
    """A look that began at the leader's last tick, or later, answers it. A gateway's first gets a new one."""

    partition: int
    seen: tuple[int, int] | None
    """The `version` of the last answer."""


class State(Struct, frozen=True, gc=False):
    advertiser: str
    campaign: str | None
    state: str


class States(Struct, frozen=True):
    watermark: Watermark
    waited_s: float
    version: tuple[int, int]
    """The sheet, and its update."""
    states: Document
    """In MessagePack: those that have changed if the sheet is the one that was seen, or else all that are not open."""
    next_s: float
    """Until the next tick. The gateway waits for it, since a call that waited would have its leader checked."""


@topic(0xC83D1B66)
class ReadBudgets(Struct, frozen=True):
    partition: int
    advertiser: str


@topic(0x24E07351)
class ListRated(Struct, frozen=True):
    """Any replica answers it."""

    partition: int


class Live(Struct, frozen=True):
    """One provisional minute of some advertisers."""

    minute: int
    advertisers: list[str]
    sizes: list[int]
    """How many of the cells each has."""
    cells: Cells
    space: Space = CAMPAIGNS


class Allowances(NamedTuple):
    """For each advertiser with budgets: which further events can't change the state of any of them."""

    added: list[str]
    """The advertisers that follow those of the sheet's earlier updates."""
    prices: NDArray[np.float64]
    """The highest, of an impression and of a click."""
    amount: NDArray[np.float64]
    """The events must cost less than this at those prices."""
    since: NDArray[np.int64]
    """They must lie in this minute or a later one."""


class Snapshot(Struct, frozen=True):
    """It holds only the books and the provisional counts that may have changed since the snapshot before.

    One for the stream may leave out the counts that are within their `Allowances`.
    """

    follows: tuple[int, int] | None
    """The sheet and its update that the snapshot before gave."""
    minute: int
    unreadable: list[Range]
    books: list[View]
    volumes: list[FileRef]
    blocks: list[tuple[FileRef, Range]]
    """Each with minutes in which it is visible."""
    live: list[Live]
    live_from: int
    """The sheet forgets the provisional counts before this minute."""
    emptied: list[FileRef] = []
    shown: Place | None = None
    """Of another sheet, whose open windows have since been counted under another definition."""
    archives: list[FileRef] = []
    """Of those windows."""
    unpriced: frozenset[str] = frozenset()
    """The advertisers whose rates may lie in a file that is absent."""
    position: int = 0
    start: int = 0
    """The first minute of `blocks`."""
    history: History | None = None
    """This and the rest are given only if any advertiser has budgets."""
    uncounted: list[Range] = []
    incomplete: list[Range] = []
    unread_budgets: list[str] = []
    """Those of `unpriced` that have budgets."""
    is_patient: bool = False
    """Budgets whose earlier days were counted again may be left for later updates."""
