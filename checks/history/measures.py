"""Further advertisers, whose events have an added type, prices and keys. They read views, spend and invoices."""

import asyncio
import contextlib
import json
import random
from typing import Any

import aiohttp

from .events import PROFILES
from .findings import milliseconds
from .gateways import BROKEN, Gateways
from .operators import Operators
from .record import DAY, MINUTE, Measured, Record, Sighting, Sold, now

ADDED = "conversion"
VIEWS = {"geo": ["country", "device"], "own": ["campaign", "country"]}
AMOUNTS = [
    *("0", "7", "0.25", "301.25", '"12.5"', "1e2", "0.0000015", "17179.869184", "999999999.999999"),
    *("0.0000000015", "1e9", "-1", '"1,5"', "null", "[1]"),
]
KEYS = ['"DE"', r'"\u0044E"', '"FR"', "7", '"é\\"}"', "1.5", '""', "null"]
RATES = {
    "currency": "USD",
    "cpc": "0.405",
    "prices": {"impression": {"of_sum": "0.001"}, ADDED: {"each": "5", "of_sum": "0.015"}},
}
_PROFILES = 4096
"""Those after them set off the trap."""


class Measures:
    def __init__(self, record: Record, gateways: Gateways, operators: Operators) -> None:
        self._record, self._gateways, self._operators = record, gateways, operators
        self._draw = random.Random(f"measures {record.seed}")
        self._is_declared, self._replayed = False, asyncio.Event()
        self._views_from = 0
        self._after: dict[str, str] = {}
        self._books = Measured([f"{name}-sums" for name in record.advertisers[: 2 + record.settings.partitions]])

    async def declare(self) -> None:
        """For the open windows, before the load. Under faults on a slow machine, an epoch can outlast the whole run.

        In a cluster that is being upgraded these advertisers do nothing: 0.4.0 has no sums, and 0.5.0 has bug 506.
        """
        calls = self._record.calls
        if (await self._gateways.insist(calls, "GET", "/v1/status")).reply.get("level", 0) < 6:
            return
        while (await self._gateways.insist(calls, "POST", "/v1/settings", {"add_types": [ADDED]})).reply["unreached"]:
            await asyncio.sleep(0.5)
        self._operators.declaration = self._declaration
        await self._activate(None)
        for name in self._books.advertisers:
            views = (await self._gateways.insist(calls, "GET", f"/v1/views?advertiser={name}")).reply["views"]
            self._views_from = max(self._views_from, *(milliseconds(each["from"]) for each in views))
        self._is_declared = True

    async def replay(self) -> None:
        """Gives history its sums and views, under the load."""
        if not self._is_declared:
            return
        record, calls = self._record, self._record.calls
        await self._activate(record.spans[0][0])
        self._views_from = 0
        for name in self._books.advertisers:
            await self._gateways.insist(
                calls, "PUT", f"/v1/advertisers/{name}/rates", RATES | {"from": record.spans[0][0]}
            )
        record.measured = self._books
        self._replayed.set()

    async def _activate(self, replay_from: int | None) -> None:
        while not any(
            each.get("views") and each["state"] == "active" and (replay_from is None or each["replay_from"])
            for each in await self._operators.list_epochs()
        ):
            await self._operators.order({}, replay_from, activate=True)
            await self._operators.finish_epochs()

    def _declaration(self) -> dict[str, Any]:
        """Each epoch may sum other fields, so replays change sums and invoices too."""
        sums = {"impression": self._draw.choice(["price", "bid"])}
        return {
            "sums": sums | self._draw.choice([{ADDED: "bid"}, {ADDED: "price", "click": "bid"}, {}]),
            "views": VIEWS,
        }

    async def work(self) -> None:
        """Until it is cancelled."""
        if not self._is_declared:
            return
        async with asyncio.TaskGroup() as group:
            for job in *[self._send] * 3, self._poll, self._poll, self._stream, self._pace, self._invoice:
                group.create_task(job())

    async def _send(self) -> None:
        draw, record, events = self._draw, self._record, self._books.events
        while (moment := int(now())) < record.ended:
            first = len(events)
            for serial in range(first, first + 20):
                start, end = draw.choice(record.spans)
                time = moment if draw.random() < 0.9 else draw.randrange(start, min(end, moment))
                kind = draw.choice(["impression", "impression", "click", ADDED])
                event = self._event(draw.randrange(len(self._books.advertisers)), kind, serial, time)
                if serial and draw.random() < 0.1:  # The same id again, with other values. The first copy counts.
                    twin = events[-1 - draw.randrange(min(serial, 500))]
                    event = self._event(twin.advertiser, draw.choice([twin.type, kind]), twin.key, twin.time)
                events.append(event)
            await self._post(range(first, len(events)))
            await asyncio.sleep(0.2)

    def _event(self, advertiser: int, kind: str, key: int, time: int) -> Sold:
        draw = self._draw
        choices = {"price": AMOUNTS, "bid": AMOUNTS[:6], "country": KEYS, "device": KEYS[:3]}
        fields = {name: draw.choice(texts) for name, texts in choices.items() if draw.random() < 0.95}
        return Sold(advertiser, kind, key, time, draw.randrange(_PROFILES), fields)

    async def _post(self, serials: range) -> str | None:
        """Returns the receipt, or "" if they were saved without one, or None."""
        events = self._books.events
        body, headers = "\n".join(map(self._line, serials)).encode(), {"Content-Type": "application/x-ndjson"}
        reply = await self._gateways.request("POST", "/v1/events", data=body, headers=headers)
        if not isinstance(outcomes := reply.json(), dict) or "pending" not in outcomes:
            return None
        for rejected in outcomes["rejected"]:
            self._record.troubles.append(("sums and views", f"{reply.gateway} rejected {rejected}"))
        failed = {*outcomes["refused"], *outcomes["unconfirmed"], *(each["index"] for each in outcomes["rejected"])}
        for at, serial in enumerate(serials):
            if at not in failed:
                events[serial].is_durable = True
                events[serial].saved_at = None if at in outcomes["pending"] else reply.done
        return None if failed else outcomes["receipt"] or ""

    def _line(self, serial: int) -> str:
        event = self._books.events[serial]
        profile, name = PROFILES[event.profile], self._books.advertisers[event.advertiser]
        known = {field: getattr(profile, field) for field in profile.__struct_fields__}
        known |= {"id": f"m{event.key}", "type": event.type, "advertiser": name, "time": event.time, "n": serial}
        return json.dumps(known)[:-1] + "".join(f',"{field}":{text}' for field, text in event.fields.items()) + "}"

    async def _read(self, advertiser: int, view: str, start: int, end: int, reader: str) -> Any:
        query = {"advertiser": self._books.advertisers[advertiser], "from": start, "to": end}
        reply = await self._gateways.request("GET", "/v1/counts", params=query | ({"view": view} if view else {}))
        if reply.status == 200:
            self._books.sightings.append(Sighting(reader, advertiser, view, reply.sent, reply.body))
            return reply.json()
        if reply.status > 0 and reply.status not in (429, 503):
            self._record.troubles.append(("errors", f"a read of view {view!r} got {reply.status} {reply.body[:300]!r}"))
        return None

    async def _poll(self) -> None:
        draw, spans, reader = self._draw, self._record.spans, f"poll {self._draw.random()}"
        while True:
            start, end = spans[-1] if draw.random() < 0.8 else draw.choice(spans)
            end = min(end, int(now()) // MINUTE * MINUTE + MINUTE)
            advertiser, view = draw.randrange(len(self._books.advertisers)), draw.choice(["", *VIEWS])
            if (start := max(start, end - 4 * MINUTE, self._views_from if view else 0)) < end:
                await self._read(advertiser, view, start, end, reader)
            await asyncio.sleep(0.25)

    async def _stream(self) -> None:
        draw, timeout = self._draw, aiohttp.ClientTimeout(total=15, connect=2, sock_read=5)
        while True:
            advertiser, view, sent = draw.randrange(len(self._books.advertisers)), draw.choice([*VIEWS]), now()
            start = max(self._record.spans[-1][0], self._views_from)
            query = {"advertiser": self._books.advertisers[advertiser], "view": view, "from": start}
            url = f"{self._gateways.pick()}/v1/counts/stream"
            with contextlib.suppress(*BROKEN):
                async with self._gateways.session.get(url, params=query, timeout=timeout) as response:
                    async for line in response.content:
                        if line.startswith(b'data: {"advertiser"') and line.endswith(b"\n"):
                            self._books.sightings.append(Sighting(f"stream {sent}", advertiser, view, 0, line[5:]))
            await asyncio.sleep(0.2)

    async def _pace(self) -> None:
        while True:
            await self._spend()
            await asyncio.sleep(1)

    async def _spend(self) -> bool:
        """Returns whether the answer was fresh and covered every advertiser."""
        reply = await self._gateways.request("GET", "/v1/spend", params=self._after, seconds=30)
        if reply.status != 200:
            return False
        answer = reply.json()
        self._after = {"after": answer["cursor"]}
        self._books.spends.append(reply.body)
        return not (answer["stale"] or answer["unknown"] or answer["unavailable_partitions"])

    async def _invoice(self) -> None:
        """One at a time, so that their order is known. The live span's first minute is kept for the last."""
        draw, record = self._draw, self._record
        await self._replayed.wait()
        while now() < record.ended:
            first, last = draw.choice(record.spans)
            start = draw.randrange(first + MINUTE, min(last, int(now())), MINUTE)
            await self._issue(draw.randrange(len(self._books.advertisers)), start)
            await asyncio.sleep(1)

    async def _issue(self, advertiser: int, start: int) -> None:
        body = {"advertiser": self._books.advertisers[advertiser], "from": start, "to": start + MINUTE}
        await self._gateways.insist(self._record.calls, "POST", "/v1/invoices", body | {"accept_missing": True})

    async def collect(self) -> None:
        """Saves a last late event for each advertiser, and then reads everything."""
        if self._replayed.is_set():
            await asyncio.gather(*map(self._close, range(len(self._books.advertisers))))
            while not await self._spend():
                await asyncio.sleep(0.3)

    async def _close(self, advertiser: int) -> None:
        record, books, calls = self._record, self._books, self._record.calls
        name, (first, end) = books.advertisers[advertiser], record.spans[-1]
        books.events.append(self._event(advertiser, ADDED, serial := len(books.events), first))
        while (receipt := await self._post(range(serial, serial + 1))) is None:
            await asyncio.sleep(0.5)
        while receipt and not (await self._gateways.insist(calls, "GET", f"/v1/receipts/{receipt}")).reply["saved"]:
            await asyncio.sleep(0.3)
        while milliseconds((await self._insist(advertiser, "", first, end, "waiting"))["exact_until"]) < end:
            await asyncio.sleep(0.5)
        for view, span in ((view, span) for view in ("", *VIEWS) for span in record.spans):
            await self._insist(advertiser, view, *span, "final")
        await self._issue(advertiser, first)
        listing = await self._gateways.insist(calls, "GET", f"/v1/invoices?advertiser={name}")
        for invoice in listing.reply["invoices"]:
            await self._gateways.insist(calls, "GET", f"/v1/invoices/{invoice['id']}")
        query = {"advertiser": name, "from": record.spans[0][0], "to": end + DAY}
        while (reply := await self._gateways.request("GET", "/v1/log", params=query, seconds=60)).status != 200:
            await asyncio.sleep(0.5)
        lines = map(json.loads, reply.body.splitlines())
        books.logs[advertiser] = [(line["position"], line["event"]["n"]) for line in lines]

    async def _insist(self, advertiser: int, view: str, start: int, end: int, reader: str) -> Any:
        while (answer := await self._read(advertiser, view, start, end, reader)) is None:
            await asyncio.sleep(0.3)
        return answer
