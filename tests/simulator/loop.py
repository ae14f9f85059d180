"""An event loop on virtual time, in which a simulated process can be frozen."""

import asyncio
import selectors
from contextvars import ContextVar

OWNER = ContextVar("owner", default=None)
"""The process on whose behalf a callback runs: anything with `paused` and a list `held`."""


class _Selector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        if timeout is None:
            raise RuntimeError("the simulation is deadlocked")
        self.now += timeout
        return []


class VirtualLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self._clock = _Selector()
        super().__init__(self._clock)

    def time(self):
        return self._clock.now

    def call_soon(self, callback, *arguments, context=None):
        return super().call_soon(self._unless_paused, callback, arguments, context=context)

    def call_at(self, when, callback, *arguments, context=None):
        def fire():
            if not timer.cancelled():  # A timer that was held up by a pause can still be cancelled.
                callback(*arguments)

        timer = super().call_at(when, self._unless_paused, fire, (), context=context)
        return timer

    def run_in_executor(self, executor, function, *arguments):
        future = self.create_future()
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)
        return future

    def resume(self, process):
        process.paused = False
        held, process.held = process.held, []
        for callback, arguments, context in held:
            self.call_soon(callback, *arguments, context=context)

    def _unless_paused(self, callback, arguments):
        process = OWNER.get()
        if process is not None and process.paused:
            process.held.append((callback, arguments, process.context))
        else:
            callback(*arguments)
