"""Which minutes have a view, and a view's provisional windows. Pure."""

from collections.abc import Callable
from itertools import groupby
from typing import TYPE_CHECKING

import msgspec

from kestrel.counting.epoch import Schedule
from kestrel.counting.figures import Tally
from kestrel.counting.schedule import piece_ranges
from kestrel.counting.spaces import OVERFLOW
from kestrel.errors import Conflict, Invalid
from kestrel.serving.render import view_rows
from kestrel.settings import END_OF_TIME
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

if TYPE_CHECKING:
    from kestrel.counting.definition import Counter  # It needs NumPy, which serving processes do without.

_NAMED_RANGES = 5


def fields_at(schedule: Schedule, view: str, minute: int) -> tuple[str, ...]:
    """Empty if the minute lacks the view."""
    return next(piece_ranges(schedule, minute, END_OF_TIME))[2].views.get(view, ()) if view else ()


def check_view(timeline: Timeline, view: str, campaign: str | None, start: int, end: int) -> tuple[str, ...]:
    """Returns the view's fields, or raises unless all the minutes [start, end) define it alike."""
    if not view:
        return ()
    found = {piece.views.get(view) for _, _, piece in piece_ranges(timeline.schedule, start, max(end, start + 1))}
    if len(found) != 1 or (fields := found.pop()) is None:
        raise Conflict(
            f"some minutes of this range lack the view {view!r}, or define it differently. {_readable(timeline, view)}"
        )
    if campaign is not None and "campaign" not in fields:
        raise Invalid(f"the view {view!r} counts by {', '.join(fields)}, so it can't be narrowed to a campaign")
    return fields


def _readable(timeline: Timeline, view: str) -> str:
    ranges = []
    pieces = piece_ranges(timeline.schedule, timeline.floor, END_OF_TIME)
    for fields, alike in groupby(pieces, lambda each: each[2].views.get(view)):
        if fields:
            starts, ends, _ = zip(*alike, strict=True)
            until = "on" if ends[-1] == END_OF_TIME else f"to {format_minute(ends[-1])}"
            ranges.append(f"from {format_minute(starts[0])} {until}")
    advice = f"`kestrel replay --view {view}=FIELDS --from TIME`"
    if not ranges:
        return f"No minute has it; an admin adds it with {advice}"
    return f"It can be read {', or '.join(ranges[-_NAMED_RANGES:])}; an admin fills in the rest with {advice}"


def campaign_test(fields: tuple[str, ...], campaign: str | None) -> Callable[[str], bool]:
    """Tells whether a row's name is a key, and one of that campaign if any is given."""
    if campaign is None or "campaign" not in fields:
        return OVERFLOW.__ne__
    place = fields.index("campaign")
    return lambda name: name != OVERFLOW and msgspec.json.decode(name)[place : place + 1] == [campaign]


def live_rows(
    counter: "Counter",
    schedule: Schedule,
    minute: int,
    advertiser: str,
    campaign: str | None,
    top: tuple[str, ...] | None,
    view: str,
) -> bytes:
    """A provisional window's JSON from the value of `rows` on."""
    rows, is_wanted = (
        counter.figures(advertiser, minute, view=view),
        campaign_test(fields_at(schedule, view, minute), campaign),
    )
    shown = {key: rows[key] for key in (rows if top is None else top) if key in rows and is_wanted(key)}
    if campaign is None:
        other = sum((tally for key, tally in rows.items() if key not in shown), Tally())
    else:
        other = counter.figures(advertiser, minute, campaign).get(campaign, Tally()) - sum(shown.values(), Tally())
    return view_rows(shown, other, OVERFLOW in rows)
