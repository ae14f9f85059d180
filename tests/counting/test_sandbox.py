"""A trial that fails for another reason than its rule."""

import errno

import pyarrow as pa
import pytest

from kestrel.counting import sandbox


def test_a_lack_of_descriptors_is_not_taken_for_a_crash(monkeypatch):
    def fail(process):
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(sandbox, "_computed", fail)
    with pytest.raises(OSError, match="Too many"):
        sandbox.Sandbox().attempt("any", None, pa.table({"id": ["1"]}), 1.0)
