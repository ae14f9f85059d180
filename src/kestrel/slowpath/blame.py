"""Keeps a step going if a plugin raises on the earlier records that late ones are compared with.

The earlier ones are in exact counts, so their verdicts must stand. The late ones are exempted from the comparison.
"""

import contextlib
from collections.abc import Iterator

import numpy as np

from kestrel.archive.minutes import Minutes
from kestrel.archive.series import Integers
from kestrel.counting.columns import Columns
from kestrel.counting.definition import by_epoch
from kestrel.counting.epoch import IDENTITY, Schedule
from kestrel.counting.failures import DefinitionFailed, records_of
from kestrel.counting.guarded import CAP
from kestrel.counting.text import Mask


class LateRecordsFailed(DefinitionFailed):
    """No count includes its records yet, even if they have been archived."""


@contextlib.contextmanager
def blaming(late: Columns, rows: Integers, comparison: str, margin: int) -> Iterator[None]:
    """Around the work for those rows. `comparison` is `CAP` or `IDENTITY`, or empty if there is none."""
    try:
        yield
    except DefinitionFailed as error:
        positions, minutes, advertisers = map(set, zip(*error.records, strict=True))
        if not positions.isdisjoint(late.position().tolist()):
            raise LateRecordsFailed(error.rule, error.cause, error.records) from error
        reach = Minutes.of(np.array([*minutes])).widen(margin if error.rule.endswith(IDENTITY) else 0)
        near = records_of(late.pick(rows[reach.contains(late.minute[rows])].astype(np.int32)))
        # All the advertisers are read for all the minutes, so the records at fault may be those of a bystander.
        blamed = [each for each in near if each[2] in advertisers] or near
        raise LateRecordsFailed(error.rule.removesuffix(IDENTITY) + comparison, error.cause, blamed) from error


def under_cap(late: Columns, clicks: Mask, schedule: Schedule) -> Mask:
    """Those of the clicks that are not exempt from the cap."""
    if any(each.rule.endswith(CAP) for _, epoch in schedule for each in epoch.exempt):
        for epoch, governed in list(by_epoch(late, schedule, clicks)):
            for piece, some in by_epoch(late, epoch.pieces(), governed):
                for name in piece.plugin, *piece.rules.custom:
                    clicks = clicks & ~(some & late.exempting(epoch.exempt).exempted(name + CAP))
    return clicks
