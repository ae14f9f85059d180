"""The real ingest path in front of leaders whose behaviour a test scripts."""

import asyncio
import json
import ssl
import time
from collections import defaultdict
from collections.abc import Callable
from itertools import count
from pathlib import Path

from kestrel import limits
from kestrel.cluster.layouts import AskLayout, Layout
from kestrel.cluster.leaders import AskRoute, KnownRoute, Leaders
from kestrel.cluster.unreached import Knock
from kestrel.counting.columns import Columns
from kestrel.counting.decode import partition_of
from kestrel.errors import NotLeader, Unconfirmed, Unreachable
from kestrel.http.api import Access, Api
from kestrel.http.server import Server
from kestrel.http.sockets import SocketBatch
from kestrel.ingest.answers import Context
from kestrel.ingest.endpoint import Ingest
from kestrel.ingest.receipts import Receipts
from kestrel.ingest.rejections import Rejections
from kestrel.ingest.spreading import Spreading
from kestrel.load.overload import Overload
from kestrel.log.route import Route, Voter
from kestrel.partition.submit import Archived, Outcome, Part, Result, Submit, Submitted
from kestrel.settings import Settings
from tests.gateway.harness import SECRET, running

NOW = 1_799_064_000_000
PARTITIONS = 3
ADVERTISERS = [next(f"a{n}" for n in count() if partition_of(f"a{n}", PARTITIONS) == p) for p in range(PARTITIONS)]


def event(event_id: object, partition: int = 0, **fields: object) -> dict[str, object]:
    """Its `campaign` names the outcome that the scripted leader gives it."""
    base = {"id": event_id, "type": "click", "advertiser": ADVERTISERS[partition], "campaign": "saved", "time": NOW}
    return base | fields


def ndjson(*events: object) -> bytes:
    return "".join(json.dumps(item) + "\n" for item in events).encode()


class SteadyClock:
    """It skips this machine's stalls, so that nothing is late or overloaded unless a test says so."""

    def __init__(self) -> None:
        self._real = self._now = time.monotonic()

    def __call__(self) -> float:
        before, self._real = self._real, time.monotonic()
        self._now += min(self._real - before, 0.025)
        return self._now


class Session:
    def __init__(self, stage: "Stage", peer: str) -> None:
        self.stage, self.peer, self.closed = stage, peer, False

    def send(self, message: Submit) -> None:
        stage = self.stage
        stage.submits.append((self.peer, message.parts))
        for part in message.parts:
            if self.peer not in stage.paused and part.partition not in stage.stuck:
                asyncio.get_running_loop().call_soon(self._answer, part)

    def _answer(self, part: Part) -> None:
        self.reply(part, self.stage.override(self.peer, part) or self.stage.write(self.peer, part))

    def reply(self, part: Part, result: Result) -> None:
        self.stage.receive(self, Submitted([(part.ticket, result, self.stage.credit)]))


class Stage:
    """Stands in for the view and the network. Node x leads partitions 0 and 1, and node y leads partition 2."""

    def __init__(self, tls: ssl.SSLContext | None = None) -> None:
        self.settings = Settings(partitions=PARTITIONS)
        self.truth: dict[int, Route] = {}
        self.routes: dict[int, Route] = {}
        for partition, leader in enumerate("xxy"):
            self.move(partition, leader)
        self.down: set[str] = set()
        self.paused: set[str] = set()
        self.stuck: set[int] = set()
        self.override: Callable[[str, Part], Result | None] = lambda node, part: None
        self.submits: list[tuple[str, list[Part]]] = []
        self.written: dict[int, list[str]] = defaultdict(list)
        self.archived = 0
        self.leaders = Leaders(self, self)
        self.credit = limits.QUEUED_BYTES_PER_PARTITION
        self.sessions = {name: Session(self, name) for name in "xyz"}
        self.name, self.network, self.overload, self.api = "gateway", self, Overload(), Api()
        self.server = Server(self.api, tls)
        receipts = Receipts(SECRET, self.leaders, "ours", lambda: ["backed up"])
        context = Context(self.settings, receipts.issue, Rejections(Path("/nonexistent")))
        self.documents: dict[str, bytes] = {}
        self.layout, spreading = Layout(), Spreading(self, self.leaders)
        context = context._replace(logs=spreading.logs, take_refused=spreading.take_refused)
        self.ingest = Ingest(self, context, SocketBatch(self.server), lambda: 1000, SteadyClock(), float)
        spreading.serve(self.ingest)
        self.dispatcher = self.ingest.dispatcher
        self.api.query_names = {"POST /v1/events": ("lenient", "wait")}
        self.api.route_direct("POST", "/v1/events", self.ingest, Access.INGEST)
        self.api.route("GET", "/v1/receipts/{receipt}", receipts.get, Access.INGEST)

    def running(self):
        return running(self.api, self.ingest.run, server=self.server)

    def move(self, partition: int, leader: str, tell_gateway: bool = True) -> None:
        change = self.truth[partition].change + 1 if partition in self.truth else 0
        self.truth[partition] = Route(partition, tuple(map(Voter, "xyz")), leader=leader, change=change)
        if tell_gateway:
            self.learn(self.truth[partition])

    def learn(self, route: Route) -> None:
        self.routes[route.partition] = route

    def handle(self, request_type: type, handler: object) -> None:
        pass

    def converse(self, message_type: type, handler: Callable[[Session, Submitted], None]) -> None:
        self.receive = handler

    def on_change(self, observer: Callable[[], None]) -> None:
        self.announce = observer

    def on_connect(self, observer: object) -> None:
        pass

    def session_with(self, node: str) -> Session | None:
        return None if node in self.down else self.sessions[node]

    async def call(self, node: str, request: object, reply_type: type, timeout: float, bulk: bool = False) -> object:
        if node in self.down:
            raise Unreachable(f"{node} is down")
        if node in self.paused:
            await asyncio.sleep(timeout)
            raise Unconfirmed(f"{node} did not answer")
        await asyncio.sleep(0.001)
        if isinstance(request, AskRoute):
            return KnownRoute(self.truth[request.partition])
        if isinstance(request, AskLayout):
            return self.layout
        if isinstance(request, Knock):
            return False
        assert isinstance(request, Archived)
        if self.truth[request.partition].leader != node:
            raise NotLeader(f"{node} does not lead")
        return self.archived

    def write(self, node: str, part: Part) -> Result:
        if self.truth[part.partition].leader != node:
            return Result("not_leader")
        table = Columns.from_rows(part.rows).to_arrow()
        self.written[part.partition] += table["id"].to_pylist()
        outcomes = bytes(Outcome[name.upper()] for name in table["campaign"].to_pylist())
        return Result("done", outcomes if any(outcomes) else b"", 100 + part.partition, NOW)
