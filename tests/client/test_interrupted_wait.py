"""Ctrl-C is an interrupt wherever it lands in the blocking client's wait."""

import asyncio
from concurrent.futures import Future
from unittest.mock import patch

import pytest

from kestrel.client.blocking import _LoopThread


def test_also_just_after_the_wait_has_released_its_lock():
    def interrupted(future):
        with future._condition:
            future._condition.release()
            raise KeyboardInterrupt

    thread = _LoopThread()
    with patch.object(Future, "result", interrupted), pytest.raises(KeyboardInterrupt):
        thread.run(asyncio.sleep(60))
    thread.stop()
