"""A node's background processes, run for real beside a stand-in for the rest of the node."""

import asyncio
import os
import signal
import time
from types import SimpleNamespace

import pytest

from kestrel.errors import Unavailable
from kestrel.node import workers
from kestrel.node.pacer import Pacer
from kestrel.storage.shelf import Shelf


def hang(shelf):
    os.kill(os.getpid(), signal.SIGSTOP)


def compute(shelf, seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        pass
    return os.getpid()


async def test_a_hung_process_is_replaced_and_a_busy_one_is_not(tmp_path, monkeypatch, pytestconfig):
    monkeypatch.setenv("PYTHONPATH", str(pytestconfig.rootpath))
    monkeypatch.setattr(workers, "HUNG_S", 2.0)
    monkeypatch.setattr(workers, "REVIEW_S", 0.1)
    files = SimpleNamespace(shelf=Shelf(tmp_path))
    node = SimpleNamespace(name="n0", files=files, partitions={}, spawn=asyncio.create_task)
    node.network = SimpleNamespace(listen=lambda kind, handler: None)
    node.pacer = Pacer(node)
    pool = workers.Workers(node)
    retiring = asyncio.create_task(pool.retire())
    try:
        first = await pool.run("step", compute, 0)
        assert await pool.run("step", compute, 3) == first
        with pytest.raises(Unavailable, match="starts again"):
            await pool.run("step", hang)
        assert await pool.run("step", compute, 0) != first
    finally:
        retiring.cancel()
        await asyncio.gather(retiring, return_exceptions=True)
