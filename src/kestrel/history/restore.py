"""Rebuilds a fold from the recent archive."""

from collections.abc import Iterable

import numpy as np

from kestrel.counting.columns import Columns
from kestrel.counting.definition import ID_COLUMNS, needed_columns
from kestrel.counting.epoch import Schedule
from kestrel.counting.fold import Fold
from kestrel.history.epochs import reigns
from kestrel.history.minutes import Minutes
from kestrel.history.scan import Selection, as_mask
from kestrel.settings import END_OF_TIME
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

SLICE_ROWS = 16_384
"""The fold holds the interpreter lock while it works, and a node's loop may be waiting for it."""


def restore_fold(shelf: Shelf, fold: Fold, files: Iterable[FileRef], closed_until: int, schedule: Schedule) -> None:
    """Brings an empty fold to the end of the archive. Raises `MissingFiles` before it changes the fold."""
    selection = Selection(Minutes(closed_until - fold.dedup_minutes, END_OF_TIME))
    for part in selection.parts(shelf, files):
        open_epochs = reigns(schedule, max(closed_until, part.group.start), part.group.end)
        fields = {*ID_COLUMNS, *(field for *_, epoch in open_epochs for field in needed_columns(epoch))}
        for batch in selection.read(part, [*sorted(fields), "duplicate"]).to_batches(SLICE_ROWS):
            # An archived late record is already counted, so its echoes are saved like any other duplicate.
            late = np.zeros(len(batch), np.bool_)
            fold.restore(Columns.from_arrow(batch), as_mask(batch["duplicate"]), late, closed_until, schedule)
