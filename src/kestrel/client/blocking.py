"""The blocking client: the asyncio one, on a loop in a thread that starts with the first call.

It is safe to share between threads. The methods mean what their asyncio namesakes do.
"""

import asyncio
import atexit
import os
import threading
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any, Self, TypeVar, Unpack
from weakref import WeakSet

from kestrel.client.access import Access
from kestrel.client.answers import BreakdownOptions, Changes, Counts, CountsOptions, Period, Rates, Time, Where
from kestrel.client.asynchronous import TIMEOUT_S, AsyncClient
from kestrel.client.delivery import Delivery, Event, encode_event
from kestrel.client.deputy import Deputy
from kestrel.client.reader import AsyncReader
from kestrel.client.sender import AsyncSender, SenderOptions, SenderStats, check_process
from kestrel.client.transport import ANSWER_S, Query
from kestrel.errors import KestrelError

T = TypeVar("T")


class _Executor(ThreadPoolExecutor):
    """Python stops thread pools before it runs `atexit`. The last flush still has to resolve names and sync files."""

    def submit(self, fn: Callable[..., T], /, *args: Any, **kwargs: Any) -> Future[T]:
        try:
            return super().submit(fn, *args, **kwargs)
        except RuntimeError:
            future: Future[T] = Future()
            try:
                future.set_result(fn(*args, **kwargs))
            except Exception as error:
                future.set_exception(error)
            return future


class _LoopThread:
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self.loop.set_default_executor(_Executor(thread_name_prefix="kestrel-client"))
        self.process = os.getpid()
        self.deputy = Deputy()
        self._iterated: WeakSet[AsyncGenerator[Any]] = WeakSet()
        self._thread = threading.Thread(target=self.loop.run_forever, name="kestrel-client", daemon=True)
        self._thread.start()

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        try:
            check_process(self.process)
            if self.loop.is_closed():
                raise KestrelError("this client is closed")
            if threading.current_thread() is self._thread:
                raise KestrelError("on_rejected runs on the client's own thread, so it can't wait for the client")
        except KestrelError:
            work.close()
            raise
        future = asyncio.run_coroutine_threadsafe(work, self.loop)
        try:
            return future.result()
        except RuntimeError as error:
            # Ctrl-C can land inside `threading.Condition.wait`, which then fails to release its lock.
            if isinstance(error.__context__, KeyboardInterrupt):
                raise error.__context__ from None
            raise
        finally:
            future.cancel()  # Ctrl-C must not leave the work running.

    def iterate(self, items: AsyncGenerator[T]) -> Generator[T]:
        async def step() -> tuple[T, ...]:
            self._iterated.add(items)
            async for item in items:
                return (item,)
            return ()

        try:
            while found := self.run(step()):
                yield found[0]
        except GeneratorExit:
            if not self.loop.is_closed():
                self.run(items.aclose())
            raise

    def stop(self) -> None:
        async def wind_down() -> None:
            others = asyncio.all_tasks() - {asyncio.current_task()}
            for task in others:
                task.cancel()
            await asyncio.gather(*others, return_exceptions=True)
            # Outermost first: the loop would close nested generators all at once, and they would clash.
            for items in list(self._iterated):
                await items.aclose()
            await self.loop.shutdown_asyncgens()

        self.run(wind_down())
        self.deputy.stop()
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        self.loop.close()


class Sender:
    def __init__(self, inner: AsyncSender, thread: _LoopThread) -> None:
        self._inner = inner
        self._thread = thread

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def stats(self) -> SenderStats:
        return self._inner.stats

    def offer(self, event: Event) -> bool:
        return self._inner.offer(event)

    def put(self, event: Event, timeout: float | None = None) -> None:
        check_process(self._thread.process)
        if self._inner.has_queue:
            is_taken = self._thread.deputy.run(partial(self._inner.put_if_room, encode_event(event)))
        else:
            is_taken = self._inner.offer(event)
        if not is_taken:
            self._thread.run(self._inner.put(event, timeout))

    def flush(self, timeout: float | None = None, saved: bool = False) -> None:
        self._inner.check_unlocked()
        self._thread.run(self._inner.flush(timeout, saved))

    def close(self, timeout: float | None = None) -> None:
        if not self._inner.closed:
            self._inner.check_unlocked()
            self._thread.run(self._inner.close(timeout))


class Reader:
    def __init__(self, inner: AsyncReader, thread: _LoopThread) -> None:
        self._inner = inner
        self._thread = thread

    @property
    def cursor(self) -> Any:
        """An integer, or for the whole network text. None before the first answer."""
        return self._inner.cursor

    def counts(self, start: Time, end: Time, **options: Unpack[CountsOptions]) -> Counts:
        return self._thread.run(self._inner.counts(start, end, **options))

    def stream(
        self,
        start: Time | None = None,
        campaign: str | None = None,
        top: int | None = None,
        view: str | None = None,
        where: Where | None = None,
    ) -> Generator[Counts]:
        return self._thread.iterate(self._inner.stream(start, campaign, top, view, where))


class Client:
    def __init__(
        self,
        gateways: Access | str | Sequence[str],
        token: str = "",
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = TIMEOUT_S,
    ) -> None:
        self._inner = AsyncClient(gateways, token, ca_file=ca_file, timeout=timeout)
        self._started: _LoopThread | None = None
        self._starting = threading.Lock()
        self._senders: WeakSet[AsyncSender] = WeakSet()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def _thread(self) -> _LoopThread:
        with self._starting:
            if self._started is None:
                self._started = _LoopThread()
                atexit.register(self.close)  # A script that forgets to close still delivers, or says that it can't.
            return self._started

    def close(self) -> None:
        for sender in [*self._senders]:
            sender.check_unlocked()
        with self._starting:
            thread, self._started = self._started, None
        if thread is not None and thread.process == os.getpid():
            atexit.unregister(self.close)
            try:
                thread.run(self._inner.close())
            finally:
                thread.stop()

    def sender(self, **options: Unpack[SenderOptions]) -> Sender:
        async def start() -> AsyncSender:
            return self._inner.sender(**options)

        self._senders.add(sender := self._thread.run(start()))
        return Sender(sender, self._thread)

    def send(self, events: Iterable[Event]) -> Delivery:
        return self._thread.run(self._inner.send(list(events)))

    def is_saved(self, receipt: str) -> bool:
        return self._thread.run(self._inner.is_saved(receipt))

    def wait_saved(self, delivery: Delivery, timeout: float = 300.0) -> None:
        self._thread.run(self._inner.wait_saved(delivery, timeout))

    def counts(self, advertiser: str, start: Time, end: Time, **options: Unpack[CountsOptions]) -> Counts:
        return self._thread.run(self._inner.counts(advertiser, start, end, **options))

    def reader(self, advertiser: str, cursor: int | None = None) -> Reader:
        return Reader(self._inner.reader(advertiser, cursor), self._thread)

    def network_counts(self, start: Time, end: Time, **options: Unpack[CountsOptions]) -> Counts:
        return self._thread.run(self._inner.network_counts(start, end, **options))

    def network_reader(self, cursor: str | int | None = None) -> Reader:
        return Reader(self._inner.network_reader(cursor), self._thread)

    def changes(self, after: str | None = None, start: Time = 0, step: str | None = None) -> Changes:
        return self._thread.run(self._inner.changes(after, start, step))

    def log(self, advertiser: str, start: Time, end: Time) -> Generator[dict[str, Any]]:
        return self._thread.iterate(self._inner.log(advertiser, start, end))

    def breakdown(
        self, by: Sequence[str], start: Time, end: Time, **options: Unpack[BreakdownOptions]
    ) -> dict[str, Any]:
        return self._thread.run(self._inner.breakdown(by, start, end, **options))

    def set_rates(self, advertiser: str, rates: Rates, start: Time | None = None) -> None:
        self._thread.run(self._inner.set_rates(advertiser, rates, start))

    def rate_history(self, advertiser: str) -> dict[str, Any]:
        return self._thread.run(self._inner.rate_history(advertiser))

    def invoice(
        self, advertiser: str, period: Period, *, dry_run: bool = False, accept_missing: bool = False
    ) -> dict[str, Any]:
        return self._thread.run(self._inner.invoice(advertiser, period, dry_run=dry_run, accept_missing=accept_missing))

    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        query: Query | None = None,
        repeatable: bool = True,
        silence: float = ANSWER_S,
        version: int | None = None,
    ) -> Any:
        return self._thread.run(
            self._inner.call(method, path, body, query=query, repeatable=repeatable, silence=silence, version=version)
        )
