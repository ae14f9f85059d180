"""What a process does when one of its loop's callbacks raises."""

import asyncio
from collections.abc import Callable
from typing import Any


def fail_on_callback_errors(loop: asyncio.AbstractEventLoop, fail: Callable[[BaseException], object]) -> None:
    """The loop would only log an error in a timer or other callback, and whoever waits on it would wait for ever."""

    def handle(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "handle" in context and "exception" in context:
            fail(context["exception"])
        loop.default_exception_handler(context)

    loop.set_exception_handler(handle)
