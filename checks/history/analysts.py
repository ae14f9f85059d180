"""The analyst, who asks for breakdowns, and the finance team, who fetch the evidence for invoices."""

import asyncio
import os
import random
import re
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from .events import CAMPAIGNS
from .gateways import Gateways
from .record import MINUTE, Breakdown, Column, Evidence, Record, now, verdict_code

FIELDS = ["campaign", "publisher", "server", "ip", "user", "user_agent"]
ALL_ROWS = 100_000
_DISPUTING = range(4, 8)
"""The smaller of the advertisers that are billed."""
_WRONG = re.compile("Traceback|differ|add up")


class Analysts:
    def __init__(self, record: Record, gateways: Gateways, python: str) -> None:
        self._record, self._gateways, self._python = record, gateways, python
        self._draw = random.Random(f"analysts {record.seed}")
        self.awaited: dict[int, str] = {}
        """By advertiser, what its last look still waits for."""
        self._failures: dict[str, str] = {}
        """By invoice, the last error of the command that fetches its evidence."""

    async def break_down(self) -> None:
        draw, record = self._draw, self._record
        while True:
            first, last = record.spans[-1] if draw.random() < 0.7 else draw.choice(record.spans)
            start = draw.choice(range(first, min(last, int(now())), MINUTE)[-6:])
            end, kind = min(last, start + draw.randint(1, 3) * MINUTE), draw.random()
            if kind < 0.1:
                await self._ask(None, None, ["advertiser"], ALL_ROWS, start, start + MINUTE)
            elif kind < 0.2:
                fields = FIELDS[1:3] if record.floods else FIELDS[:3]  # Floods have more campaigns than fit.
                await self._ask(None, None, ["advertiser", draw.choice(fields)], ALL_ROWS, start, end)
            else:
                campaign = draw.choice(CAMPAIGNS) if draw.random() < 0.2 else None
                by, top = draw.sample(FIELDS, draw.randint(1, 3)), draw.choice([0, 3, 100, ALL_ROWS])
                await self._ask(draw.randrange(len(record.advertisers)), campaign, by, top, start, end)
            await asyncio.sleep(0.7)

    async def _ask(
        self, advertiser: int | None, campaign: str | None, by: list[str], top: int, start: int, end: int
    ) -> bool:
        query: dict[str, Any] = {"from": start, "to": end, "by": ",".join(by), "top": top}
        query |= {} if advertiser is None else {"advertiser": self._record.advertisers[advertiser]}
        query |= {} if campaign is None else {"campaign": campaign}
        reply = await self._gateways.request("GET", "/v1/breakdown", params=query, seconds=20)
        if reply.status == 200:
            asked = advertiser, campaign, by, top, start, end
            self._record.breakdowns.append(Breakdown(*asked, reply.sent, reply.done, reply.json()))
        elif reply.status > 0 and reply.status not in (429, 503):
            self._record.troubles.append(("errors", f"the breakdown {query} got {reply.status} {reply.body[:300]!r}"))
        return reply.status == 200

    async def gather_evidence(self) -> None:
        while True:
            await asyncio.sleep(8)
            if self._record.advertisers[_DISPUTING[-1] :] and (issued := self._invoices(self._draw.choice(_DISPUTING))):
                await self._fetch_evidence(self._draw.choice([issued[0], issued[-1], self._draw.choice(issued)]))

    async def last_look(self, advertiser: int) -> None:
        """Once all replays and late events are through. The caller sets the deadline."""
        self.awaited[advertiser] = "a breakdown"
        while not await self._ask(advertiser, None, ["publisher"], 5, *self._record.spans[-1]):
            await asyncio.sleep(0.5)
        if advertiser in _DISPUTING[-2:] or advertiser == len(self._record.advertisers) - 1:
            issued = self._invoices(advertiser)
            for key in issued[:1] + issued[1:][-1:]:
                self.awaited[advertiser] = f"the evidence of {key}"
                while not await self._fetch_evidence(key):
                    self.awaited[advertiser] = f"the evidence of {key}, after: {self._failures[key]}"
                    await asyncio.sleep(1)
        del self.awaited[advertiser]

    def _invoices(self, advertiser: int) -> list[str]:
        name, calls = self._record.advertisers[advertiser], self._record.calls
        replies = [c.reply for c in calls if c.path == "/v1/invoices" and c.status == 200]
        return list({each["id"]: 0 for each in replies if each["advertiser"] == name and not each.get("dry_run")})

    async def _fetch_evidence(self, invoice: str) -> bool:
        access = {"KESTREL_URL": ",".join(self._gateways.urls), "KESTREL_TOKEN": self._gateways.token}
        command = self._python, "-m", "kestrel", "invoice", "evidence", invoice, "--format", "parquet"
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(*command, env=os.environ | access, stdout=pipe, stderr=pipe)
        try:
            output, errors = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        if process.returncode == 0:
            self._record.evidence.append(await asyncio.to_thread(_evidence, invoice, output))
        elif _WRONG.search(text := errors.decode(errors="replace")):
            self._record.troubles.append(("evidence", f"the command failed for {invoice}: {text[-600:]}"))
        self._failures[invoice] = errors[-300:].decode(errors="replace")
        return process.returncode == 0


def _evidence(invoice: str, parquet: bytes) -> Evidence:
    table = pq.read_table(pa.BufferReader(parquet))

    def column(values: Any) -> Column:
        return Column("q", values.cast(pa.int64()).to_pylist())

    keys = table["invoice"].cast(pa.string())
    invoices = pc.unique(keys)
    serials = pc.struct_field(pc.extract_regex(table["extra"].cast(pa.string()), r'"n": ?(?P<n>\d+)'), "n")
    verdicts = Column("B", map(verdict_code, table["verdict"].to_pylist(), table["rule"].to_pylist()))
    was_valid = pc.fill_null(pc.equal(table["earlier_verdict"].cast(pa.string()), "valid"), False)
    places = column(pc.index_in(keys, invoices)), column(table["position"]), column(serials)
    judged = column(table["epoch"]), verdicts, column(was_valid), column(table["billed"])
    return Evidence(invoice, now(), invoices.to_pylist(), *places, *judged)
