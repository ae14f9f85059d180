"""The real ingest path in front of leaders whose behaviour a test scripts."""

import asyncio
import json
from collections import defaultdict
from collections.abc import Callable
from itertools import count
from pathlib import Path

from kestrel.http.beat import Beat

from kestrel.cluster.leaders import AskRoute, KnownRoute, Leaders
from kestrel.counting.columns import Columns
from kestrel.counting.decode import partition_of
from kestrel.errors import NotLeader, Unconfirmed, Unreachable
from kestrel.http.api import Access, Api
from kestrel.ingest.dispatch import Dispatcher
from kestrel.ingest.endpoint import Ingest
from kestrel.ingest.receipts import Receipts
from kestrel.ingest.rejections import Rejections
from kestrel.log.route import Route, Voter
from kestrel.partition.submit import Archived, Outcome, Part, Result, Submit, Submitted
from kestrel.settings import Settings
from tests.gateway.harness import SECRET

NOW = 1_799_064_000_000
PARTITIONS = 3
ADVERTISERS = [next(f"a{n}" for n in count() if partition_of(f"a{n}", PARTITIONS) == p) for p in range(PARTITIONS)]


def event(event_id: object, partition: int = 0, **fields: object) -> dict[str, object]:
    """Its `campaign` names the outcome that the scripted leader gives it."""
    base = {"id": event_id, "type": "click", "advertiser": ADVERTISERS[partition], "campaign": "saved", "time": NOW}
    return base | fields


def ndjson(*events: object) -> bytes:
    return "".join(json.dumps(item) + "\n" for item in events).encode()


class Stage:
    """Stands in for the view and the network. Node x leads partitions 0 and 1, and node y leads partition 2."""

    def __init__(self) -> None:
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
        self.dispatcher = Dispatcher(self.leaders, self, PARTITIONS)
        receipts = Receipts(SECRET, self.leaders, "ours", lambda: "backed up")
        self.name, self.beat = "gateway", Beat()
        self.ingest = Ingest(self.settings, self.dispatcher, receipts, Rejections(Path("/nonexistent")), self.beat)
        self.api = Api()
        self.api.route_direct("POST", "/v1/events", self.ingest, Access.INGEST)
        self.api.route("GET", "/v1/receipts/{receipt}", receipts.get, Access.INGEST)

    def move(self, partition: int, leader: str, tell_gateway: bool = True) -> None:
        change = self.truth[partition].change + 1 if partition in self.truth else 0
        self.truth[partition] = Route(partition, tuple(map(Voter, "xyz")), leader=leader, change=change)
        if tell_gateway:
            self.learn(self.truth[partition])

    def learn(self, route: Route) -> None:
        self.routes[route.partition] = route

    def handle(self, request_type: type, handler: object) -> None:
        pass

    async def call(self, node: str, request: object, reply_type: type, timeout: float, bulk: bool = False) -> object:
        if node in self.down:
            raise Unreachable(f"{node} is down")
        if isinstance(request, Submit):
            self.submits.append((node, request.parts))
        if node in self.paused or (isinstance(request, Submit) and self.stuck & {p.partition for p in request.parts}):
            await asyncio.sleep(timeout)
            raise Unconfirmed(f"{node} did not answer")
        await asyncio.sleep(0.001)
        if isinstance(request, AskRoute):
            return KnownRoute(self.truth[request.partition])
        if isinstance(request, Archived):
            if self.truth[request.partition].leader != node:
                raise NotLeader(f"{node} does not lead")
            return self.archived
        return Submitted([self.override(node, part) or self._write(node, part) for part in request.parts])

    def _write(self, node: str, part: Part) -> Result:
        if self.truth[part.partition].leader != node:
            return Result("not_leader")
        table = Columns.from_rows(part.rows).to_arrow()
        self.written[part.partition] += table["id"].to_pylist()
        outcomes = bytes(Outcome[name.upper()] for name in table["campaign"].to_pylist())
        return Result("done", outcomes if any(outcomes) else b"", 100 + part.partition, NOW)
