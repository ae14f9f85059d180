"""A gateway that answers as a test tells it to, for what a real cluster can't be made to do on cue."""

import asyncio
import json
import ssl
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from aiohttp import web

from kestrel import marks

Verdict = Callable[[dict[str, Any], int], str]


def event(number: int, advertiser: str = "a1") -> dict[str, Any]:
    return {"id": f"e{number}", "type": "click", "advertiser": advertiser, "campaign": "c1", "time": 1_799_064_000_000}


class FakeGateway:
    """`verdict` is given each event and how often it was seen before, and names its outcome."""

    def __init__(self, verdict: Verdict = lambda *_: "saved", tls: ssl.SSLContext | None = None) -> None:
        self.verdict = verdict
        self.seen: Counter[str] = Counter()
        self.written: list[str] = []
        self.request_times: list[float] = []
        self.requests: list[list[str]] = []
        self.problems: list[int] = []
        self.retry_after = "0"
        self.most_events = 10**9
        self.receipts_due = True
        self.receipt_problems: list[int] = []
        self.streams: list[list[bytes]] = []
        self.stream_cursors: list[str | None] = []
        self.cluster: str | None = None
        """If it is set, answers have marks. Their position is the number of events written."""
        self.kept: dict[str, int] = {}
        """How far it continues each earlier cluster."""
        self.foreign: set[str] = set()
        """The clusters that it has nothing to do with."""
        self.checks = 0
        self._tls = tls

    def restore(self, events: int) -> None:
        """Becomes another cluster, which has only the first so many."""
        self.kept = {name: min(end, events) for name, end in self.kept.items()} | {str(self.cluster): events}
        self.cluster, self.written = f"{len(self.kept):012}", self.written[:events]

    async def __aenter__(self) -> "FakeGateway":
        app = web.Application(client_max_size=2**25)
        app.router.add_post("/v1/events", self._events)
        app.router.add_post("/v1/marks", self._marks)
        app.router.add_get("/v1/measured-fields", self._measured_fields)
        app.router.add_get("/v1/receipts/{receipt}", self._receipt)
        app.router.add_get("/v1/counts/stream", self._stream)
        self._runner = web.AppRunner(app, shutdown_timeout=0.1)
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", 0, ssl_context=self._tls).start()
        self.url = f"{'https' if self._tls else 'http'}://127.0.0.1:{self._runner.addresses[0][1]}"
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._runner.cleanup()

    async def _measured_fields(self, _: web.Request) -> web.Response:
        return web.json_response({"sums": [], "views": []})

    async def _events(self, request: web.Request) -> web.Response:
        self.request_times.append(time.monotonic())
        events = [json.loads(line) for line in (await request.read()).splitlines()]
        self.requests.append([each["id"] for each in events])
        headers = {"Retry-After": self.retry_after}
        if self.problems or len(events) > self.most_events:
            status = self.problems.pop(0) if self.problems else 413
            return web.json_response(
                {"type": "/problems/some", "detail": f"problem {status}"}, status=status, headers=headers
            )
        outcomes: dict[str, list[Any]] = {
            name: [] for name in ("unconfirmed", "refused", "rejected", "pending", "saved")
        }
        for index, each in enumerate(events):
            verdict = self.verdict(each, self.seen[each["id"]])
            self.seen[each["id"]] += 1
            if verdict == "too early":
                outcomes["rejected"].append({"index": index, "reason": verdict, "temporary": True})
            else:
                outcomes[verdict].append({"index": index, "reason": "no good"} if verdict == "rejected" else index)
            if verdict in ("saved", "pending"):
                self.written.append(each["id"])
        codes = zip((503, 429, 422, 202, 200), outcomes.values(), strict=True)
        status = next((code for code, found in codes if found), 200)
        answer = {**outcomes, "saved": len(outcomes["saved"]), "receipt": "r.1" if outcomes["pending"] else None}
        if self.cluster and (outcomes["saved"] or outcomes["pending"]):
            answer["mark"] = marks.write(self.cluster, int(time.time() * 1000), {(0, 1): len(self.written)}) + ".signed"
        return web.json_response(answer, status=status, headers=headers)

    async def _marks(self, request: web.Request) -> web.Response:
        self.checks += 1
        ends = self.kept | {str(self.cluster): len(self.written)}
        asked = map(marks.read, (await request.json())["marks"])

        def verdict(mark: marks.Mark) -> str:
            is_kept = all(each.position <= ends.get(mark.cluster, 0) for each in mark.places)
            return "foreign" if mark.cluster in self.foreign else "kept" if is_kept else "lost"

        return web.json_response({"marks": list(map(verdict, asked))})

    async def _receipt(self, request: web.Request) -> web.Response:
        if self.receipt_problems:
            return web.json_response(
                {"type": "/problems/some", "detail": "no such receipt"}, status=self.receipt_problems.pop(0)
            )
        return web.json_response({"saved": self.receipts_due})

    async def _stream(self, request: web.Request) -> web.StreamResponse:
        self.stream_cursors.append(request.query.get("after"))
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await response.prepare(request)
        for piece in self.streams.pop(0):
            await response.write(piece)
            await asyncio.sleep(0.01)
        return response
