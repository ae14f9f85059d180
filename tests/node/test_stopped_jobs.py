"""The signal that stops a job may come at any point of it, and is repeated until the job ends."""

import importlib
import signal
import sys
import weakref

import pytest

from kestrel.errors import Unavailable
from kestrel.workers.worker import STOP_SIGNAL, stoppable


@pytest.fixture(autouse=True)
def _as_in_a_worker(monkeypatch):
    monkeypatch.setattr(sys, "unraisablehook", sys.__unraisablehook__)
    handler = signal.getsignal(STOP_SIGNAL)
    yield
    signal.signal(STOP_SIGNAL, handler)


def test_a_signal_in_a_finalizer_logs_nothing_and_the_next_stops_the_job(capsys):
    def job(store):
        weakref.finalize(set(), signal.raise_signal, STOP_SIGNAL)
        signal.raise_signal(STOP_SIGNAL)

    with pytest.raises(Unavailable, match="stopped"):
        stoppable(None, job)
    assert "_Stopped" not in capsys.readouterr().err


def test_an_import_is_not_broken_off(tmp_path, monkeypatch):
    (tmp_path / "signalled_module.py").write_text(f"import signal\nsignal.raise_signal({STOP_SIGNAL.value})\n")
    monkeypatch.syspath_prepend(tmp_path)

    def job(store):
        importlib.import_module("signalled_module")
        signal.raise_signal(STOP_SIGNAL)

    with pytest.raises(Unavailable, match="stopped"):
        stoppable(None, job)
    assert sys.modules.pop("signalled_module", None)
