"""Custom rules that meet a shortage. Nodes load this module as a plugin."""

import os
import threading
from pathlib import Path

from kestrel.counting.custom import rule

if marks := os.environ.get("SHORT_NODES"):

    def _fork(fork=os.fork):
        if Path("/proc/self/comm").read_text() == "kestrel-rules\n" and Path(marks, f"{os.getppid()}").exists():
            raise BlockingIOError(11, "Resource temporarily unavailable")
        return fork()

    os.fork = _fork


@rule("test_needs_a_thread", fields={"user_agent": str})
def needs_a_thread(events, short_while):
    """There is no thread to be had while that file exists."""
    if Path(short_while).exists():
        raise RuntimeError("can't start new thread")
    (thread := threading.Thread()).start()
    thread.join()
    return [agent == "bot" for agent in events["user_agent"].to_pylist()]
