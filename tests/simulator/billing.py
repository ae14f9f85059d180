"""An accountant who changes rates and bills minute by minute, through the production billing code."""

import asyncio
import contextlib
import json
import re
from collections import Counter, defaultdict

from kestrel.billing.leader import Issue, SetRates, Verify
from kestrel.counting.decode import partition_of
from kestrel.errors import Conflict, Expired, KestrelError
from kestrel.times import parse_minute
from tests.simulator.clients import ADVERTISERS, HISTORY_MINUTES, believed_leader
from tests.simulator.oracle import require
from tests.simulator.process import call


def set_rates(partition, advertiser, **prices):
    return SetRates(partition, advertiser, json.dumps({"currency": "USD", **prices}).encode())


def period_of(part):
    return parse_minute(part["from"]), parse_minute(part["to"])


class Biller:
    def __init__(self, world):
        self.world = world
        self.advertiser = world.random.choice(ADVERTISERS)
        self.number = partition_of(self.advertiser, world.settings.partitions)
        self.invoices = {}
        self._floor = 0
        self.billed = defaultdict(Counter)

    async def run(self):
        world = self.world
        minute = world.start_ms // 60_000 - HISTORY_MINUTES + 1
        period = minute, minute + 1
        while True:
            await asyncio.sleep(world.random.uniform(0, 20))
            with contextlib.suppress(KestrelError):
                cpm = str(world.random.randint(1, 9))
                await self.ask(set_rates(self.number, self.advertiser, cpm=cpm, cpc="0.40"))
                # A request whose answer was lost is repeated, so that every invoice is seen, and in order.
                try:
                    with contextlib.suppress(Expired):
                        self._check(await self._issue(period))
                    period = period[1], period[1] + 1
                except Conflict as error:
                    if day := re.search(r"splits (\S+) to (\S+),", str(error)):
                        period = min(period[0], parse_minute(day[1])), max(period[1], parse_minute(day[2]))

    async def verify(self):
        """On the healed cluster: each invoice is unchanged, and the newest agrees with the raw log."""
        leader = self.world.routes[self.number].leader
        for period, invoice in self.invoices.items():
            require(await self._issue(period, leader) == invoice, "P6: an invoice has changed", invoice)
        for invoice in list(self.invoices.values())[-1:]:
            with contextlib.suppress(Expired):
                verdict = await self.ask(Verify(self.number, invoice["id"]), leader, 60)
                require(verdict["ok"], "P3: an invoice fails its check", verdict)

    async def ask(self, request, node=None, timeout=2.5):
        node = node or believed_leader(self.world, self.number)
        return json.loads((await call(self.world, "client", node, request, timeout)).first)

    async def _issue(self, period, node=None):
        return await self.ask(Issue(self.number, self.advertiser, period), node)

    def _check(self, invoice):
        """All that was billed for a period equals a recount at the newest invoice that mentions it."""
        self.invoices[period_of(invoice)] = invoice
        lines = {period_of(invoice): invoice["lines"]}
        for line in invoice["adjustments"]:
            lines.setdefault(period_of(line), []).append(line)
        for period, own in lines.items():
            billed = self.billed[period]
            for line in own:
                billed.update({(line["campaign"], 0): line["impressions"], (line["campaign"], 1): line["clicks"]})
            first = max(period[0], self.world.start_ms // 60_000 - 2 * HISTORY_MINUTES)
            due = sum((self._due(invoice, minute) for minute in range(first, period[1])), Counter())
            require(billed == due, "P3: what was billed differs from a recount", invoice, billed, due)
        self.world.oracle.seen.update(invoices=1, adjustments=len(lines) - 1)

    def _due(self, invoice, minute):
        """Expired minutes without valid events are in no basis, so some epoch must leave such a minute with none."""
        oracle = self.world.oracle

        def valid(epoch, position):
            counts = oracle.recount(self.number, self.advertiser, minute, epoch, position)
            return +Counter({(campaign, kind): tally[kind] for campaign, tally in counts.items() for kind in (0, 1)})

        for part in invoice["basis"]:
            if minute in range(*period_of(part)):
                return valid(part["epoch"], part["position"])
        replicas = (process.partitions.get(self.number) for process in self.world.processes.values())
        self._floor = max([self._floor, *(each.timeline.floor for each in replicas if each)])
        require(minute < self._floor, "P3: an invoice skips a minute that has not expired", invoice, minute)
        is_empty = any(not valid(epoch, float("inf")) for epoch in oracle.rules)
        require(is_empty, "P3: an invoice skips an expired minute with valid events", invoice, minute)
        return Counter()
