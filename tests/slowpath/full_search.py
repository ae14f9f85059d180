"""An oracle for steps. It judges late records again by the archive alone, with nothing that earlier steps have kept."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from unittest.mock import patch

from kestrel.errors import KestrelError
from kestrel.slowpath import caps
from kestrel.slowpath.imported import Imported
from kestrel.slowpath.late import LateRecords
from kestrel.slowpath.remembered import NOTHING_KNOWN


def _rows(series) -> tuple:
    return series.keys, series.key.tolist(), series.minute.tolist(), series.values.tolist()


class _Compared(LateRecords):
    """The oracle is silent if it can't read a file, since the step may well do without that."""

    def __init__(self, store, settings, files, records, late, imported, remembered) -> None:
        super().__init__(store, settings, files, records, late, imported, remembered)
        self._full = None
        with suppress(KestrelError, OSError):
            self._full = full = LateRecords(store, settings, files, records, late, Imported(None, 0, 0), NOTHING_KNOWN)
            assert self.duplicate.tolist() == full.duplicate.tolist(), "the full search finds other duplicates"
            assert self._marked.tolist() == full._marked.tolist(), "the full search amends other windows"

    def counts(self, schedule, kept):
        counts = super().counts(schedule, kept)
        if self._full and kept._kept:
            with suppress(KestrelError, OSError), patch.object(caps, "MOST_MINUTES", 0):
                assert _rows(counts) == _rows(self._full.counts(schedule, caps.KeptCaps())), "a kept cap is wrong"
        return counts


@contextmanager
def beside_full_search() -> Iterator[None]:
    """A single click then keeps a cap, and two records are an import, so that small histories use both."""
    with (
        patch("kestrel.slowpath.step.LateRecords", _Compared),
        patch.object(caps, "LEAST_CLICKS", 1),
        patch("kestrel.slowpath.imported.IMPORT_RECORDS", 2),
    ):
        yield
