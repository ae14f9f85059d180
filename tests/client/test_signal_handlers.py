"""A signal handler that flushes or closes a sender ends, whichever of the sender's calls it has interrupted."""

import subprocess
import sys

import pytest

PROGRAM = """
import os, signal, sys, threading, time
from contextlib import suppress
from kestrel.client import Client
from kestrel.errors import Unavailable

folder, interrupted, call, action = sys.argv[1:]
client = Client("http://127.0.0.1:1", "t", timeout=0.1)
sender, real, handled = client.sender(queue_dir=folder, linger=60), getattr(os, interrupted), []

def handle(*_):
    handled.append(True)
    with suppress(Unavailable):
        eval(action)
    sys.exit(7)

def interrupting(*arguments):
    setattr(os, interrupted, real)
    signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
    while not handled:
        time.sleep(0.01)
    return real(*arguments)

signal.signal(signal.SIGTERM, handle)
sender.flush()
setattr(os, interrupted, interrupting)
getattr(sender, call)({"id": "e1"})
threading.Event().wait()
"""
ACTIONS = ["sender.flush(0.1)", "sender.close(0.1)", "client.close()"]


def run(*arguments):
    return subprocess.run([sys.executable, "-c", PROGRAM, *arguments], capture_output=True, text=True, timeout=60)


@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize("interrupted", ["write", "fsync"])
def test_it_may_interrupt_a_put_to_a_disk_queue(tmp_path, interrupted, action):
    result = run(tmp_path, interrupted, "put", action)
    assert result.returncode == 7, result.stderr
    assert any(b'"e1"' in path.read_bytes() for path in tmp_path.rglob("*.events"))


@pytest.mark.parametrize("action", ACTIONS)
def test_amid_an_offer_it_gets_an_error_and_does_not_hang(tmp_path, action):
    result = run(tmp_path, "write", "offer", action)
    assert result.returncode == 1 and "a signal handler can't wait" in result.stderr
