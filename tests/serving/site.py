"""A process's reads and the leader that answers them, in one loop and without sockets."""

import asyncio
import json
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from kestrel.http.messages import Request
from kestrel.load.pace import Pace
from kestrel.partition.rounds import Rounds
from kestrel.serving import direct, publish, source
from kestrel.serving.messages import Fetches
from kestrel.serving.reads import Reads
from kestrel.settings import MINUTE_MS
from tests.serving.sessions import Sessions, as_call
from tests.serving.world import START, World


def request(**query: Any) -> Request:
    return Request("GET", "", {}, {name.strip("_"): str(value) for name, value in query.items()}, {}, b"", None)


class Reader:
    def __init__(self) -> None:
        self.received = b""

    def push(self, pieces: list[bytes], fresh_until: float) -> None:
        self.received += b"".join(pieces)

    def end_stream(self) -> None:
        pass

    def messages(self) -> list[Any]:
        return [json.loads(each.partition(b"data: ")[2]) for each in self.received.split(b"\n\n")[:-1]]


class Site(Reader, Sessions):
    """Stands for a serving process's surroundings, and for the node that leads. All its partitions share one state."""

    name, closed, lost_until = "leader", "", 0
    node, replica = SimpleNamespace(now=lambda: SimpleNamespace(monotonic=0)), SimpleNamespace(pace=Pace())

    def __init__(self, world: World) -> None:
        Reader.__init__(self)
        Sessions.__init__(self)
        self.world, self.state, self.fold = world, world.state, world.fold
        self.view, self.files = SimpleNamespace(settings=world.settings, routes={}), SimpleNamespace(store=world.store)
        self.rounds = Rounds()
        self.homes: dict[int, Any] = {}
        self.leaders = self.network = self.workers = self
        self.confirmations = self.fetches = 0
        self.frozen: set[str] = set()
        self.tasks: list[asyncio.Task[Any]] = []
        self.handlers: dict[type, Any] = {}
        for module in publish, direct, source:
            module.install(self)
        self.reads = Reads(self, 2**28)

    timeline = property(lambda self: self.state.timeline)
    doubt = prepare = reads_have_stalled = lambda *_: None
    turn = turn_in_group = lambda *_, **__: nullcontext()

    def handle(self, kind: type, handler: Any, **_: Any) -> None:
        self.handlers[kind] = handler

    def converse(self, kind: type, take: Any) -> None:
        self.handlers[kind] = as_call(take)

    def spawn(self, work: Any) -> Any:
        self.tasks.append(asyncio.create_task(work))
        return self.tasks[-1]

    def leading(self, _: int) -> "Site":
        return self

    def leader_of(self, _: int) -> str:
        return self.name

    def age_ms(self) -> int:
        return 0

    async def confirm(self) -> None:
        self.confirmations += 1

    async def call(self, node: object, message: Any, *arguments: Any, **options: Any) -> Any:
        self.fetches += isinstance(message, Fetches)
        await (asyncio.Event().wait() if node in self.frozen else asyncio.sleep(0))
        return await self.handlers[type(message)](message)

    async def read(self, _: str, job: Callable[..., Any], *arguments: Any) -> Any:
        await asyncio.sleep(0)
        return job(self.files.store, *arguments)

    def send(self, name: str, advertiser: str = "a1", campaigns: int = 1, minutes_ago: int = 0) -> None:
        shared = {"type": "click", "advertiser": advertiser, "time": self.world.now - minutes_ago * MINUTE_MS}
        self.world.accept([{"id": f"{name}.{n}", "campaign": f"c{n + 1}", **shared} for n in range(campaigns)])

    async def poll(self, advertiser: str = "a1", **more: Any) -> Any:
        query = request(advertiser=advertiser, from_=START * MINUTE_MS, to=(START + 1) * MINUTE_MS, **more)
        return json.loads((await self.reads.counts(query)).body)

    async def open_stream(self, advertiser: str = "a1", reader: Reader | None = None, **more: Any) -> Any:
        feed = await self.reads.stream(request(advertiser=advertiser, **{"from_": START * MINUTE_MS} | more))
        feed.attach(reader or self)
        return feed

    async def until(self, check: Any) -> None:
        async with asyncio.timeout(20):
            while not check():
                await asyncio.sleep(0.01)


@contextmanager
def running_site(folder: Path, world: World | None = None) -> Iterator[Site]:
    world = world or World(folder, 1)
    world.now = START * MINUTE_MS + 30_000 if world.now < (START + 1) * MINUTE_MS else world.now
    site = Site(world)
    site.send("first")
    yield site
    assert not [task.exception() for task in site.tasks if task.done() and not task.cancelled() and task.exception()]
    for task in site.tasks:
        task.cancel()


def clicks(answer: Any) -> int:
    return sum(window["campaigns"].get("c1", {}).get("clicks", 0) for window in answer["windows"])
