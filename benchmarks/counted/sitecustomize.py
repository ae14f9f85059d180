"""Counts the Python calls of a process's main thread between two signals. `ledger.py` puts this on PYTHONPATH."""

import cProfile
import os
import signal
from pathlib import Path

_profile = cProfile.Profile(builtins=False, subcalls=False)


def _report(*_: object) -> None:
    _profile.disable()
    calls = sum(entry.callcount for entry in _profile.getstats())
    Path(os.environ["KESTREL_CALLS_DIR"], f"{os.getpid()}.calls").write_text(str(calls))


signal.signal(signal.SIGRTMIN + 1, lambda *_: _profile.enable())
signal.signal(signal.SIGRTMIN + 2, _report)
