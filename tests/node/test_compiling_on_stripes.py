"""A stripe's first report waits for its rules to be compiled (bug 1284)."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from kestrel.settings import Settings
from kestrel.stripes import rules
from kestrel.timeline.timeline import Timeline


async def test_rules_are_compiled_while_folds_hold_all_of_the_loops_threads():
    loop, released = asyncio.get_running_loop(), threading.Event()
    loop.set_default_executor(ThreadPoolExecutor(2))
    folds = [loop.run_in_executor(None, released.wait) for _ in range(4)]
    extracted = rules.extract(Timeline(Settings()), None)
    try:
        async with asyncio.timeout(30):
            await rules.Rules(SimpleNamespace(files=None), (1, 0), extracted, None, asyncio.Lock()).compile()
        assert not any(fold.done() for fold in folds)
    finally:
        released.set()
