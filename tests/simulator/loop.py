"""An event loop on virtual time, in which a simulated process can be frozen.

A seed makes some 200,000 calls, so it has lighter handles than asyncio's. They run in the order that those would.
"""

import asyncio
import heapq
import selectors
from contextvars import ContextVar, copy_context

OWNER = ContextVar("owner", default=None)
"""The process on whose behalf a callback runs: anything with `paused` and a list `held`."""
_RESOLUTION_S, _LONGEST_WAIT_S = 1e-9, 86_400
_LEAST_PURGED = 100


class _Call(float):
    """Its value is when it is due, so that the heap compares plain floats."""

    __slots__ = "_cancelled", "arguments", "callback", "context", "is_in_heap", "loop"

    when = float.__float__

    def __bool__(self):
        return True

    def cancel(self):
        if not self._cancelled:
            self._cancelled, self.callback, self.arguments = True, None, ()
            self.loop.cancelled_timers += self.is_in_heap

    def cancelled(self):
        return self._cancelled

    def _run(self):
        process = self.context.get(OWNER)
        if process is not None and process.paused:
            process.held.append((self._run_unless_cancelled, (), process.context))
            return
        try:
            self.context.run(self.callback, *self.arguments)
        except (SystemExit, KeyboardInterrupt):
            raise
        except BaseException as error:
            self.loop.call_exception_handler({"message": "a callback raised", "exception": error, "handle": self})

    def _run_unless_cancelled(self):
        if not self._cancelled:
            self.callback(*self.arguments)


class VirtualLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self.now, self._timers, self.cancelled_timers = 0.0, [], 0
        super().__init__(selectors.SelectSelector())

    def time(self):
        return self.now

    def call_soon(self, callback, *arguments, context=None):
        self._ready.append(call := self._call(0.0, callback, arguments, context, False))
        return call

    def call_later(self, delay, callback, *arguments, context=None):
        heapq.heappush(self._timers, call := self._call(self.now + delay, callback, arguments, context, True))
        return call

    def call_at(self, when, callback, *arguments, context=None):
        heapq.heappush(self._timers, call := self._call(when, callback, arguments, context, True))
        return call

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

    def _call(self, when, callback, arguments, context, is_in_heap):
        call = _Call(when)
        call.callback, call.arguments, call.context = (
            callback,
            arguments,
            copy_context() if context is None else context,
        )
        call.loop, call.is_in_heap, call._cancelled = self, is_in_heap, False
        return call

    def _run_once(self):
        timers, ready = self._timers, self._ready
        if len(timers) > _LEAST_PURGED and 2 * self.cancelled_timers > len(timers):
            timers[:], self.cancelled_timers = [each for each in timers if not each._cancelled], 0
            heapq.heapify(timers)
        while timers and timers[0]._cancelled:
            heapq.heappop(timers)
            self.cancelled_timers -= 1
        if not (ready or self._stopping):
            if not timers:
                raise RuntimeError("the simulation is deadlocked")
            self.now += min(max(0, timers[0] - self.now), _LONGEST_WAIT_S)
        due = self.now + _RESOLUTION_S
        while timers and timers[0] < due:
            ready.append(call := heapq.heappop(timers))
            call.is_in_heap = False
        for _ in range(len(ready)):
            if not (call := ready.popleft())._cancelled:
                call._run()
