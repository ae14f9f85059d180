"""An oracle for steps: it also looks for every late record in the archive, without asking the fold or any filter of imports."""

from contextlib import AbstractContextManager, suppress
from unittest.mock import patch

from kestrel.errors import KestrelError
from kestrel.slowpath.imported import Imported
from kestrel.slowpath.late import LateRecords
from kestrel.slowpath.remembered import NOTHING_KNOWN


def _compared(store, settings, files, records, late, imported, remembered) -> LateRecords:
    judged = LateRecords(store, settings, files, records, late, imported, remembered)
    with suppress(KestrelError, OSError):  # The full search needs files that the step can do without.
        full = LateRecords(store, settings, files, records, late, Imported(None, 0, 0), NOTHING_KNOWN)
        assert judged.duplicate.tolist() == full.duplicate.tolist(), "the full search finds other duplicates"
        assert judged._marked.tolist() == full._marked.tolist(), "the full search amends other windows"
    return judged


def beside_full_search() -> AbstractContextManager:
    return patch("kestrel.slowpath.step.LateRecords", _compared)
