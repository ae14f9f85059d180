"""The fraud team, who run epochs, and the accountant, who sets rates and issues invoices."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any

from .events import random_rules
from .gateways import Gateways
from .record import MINUTE, Call, Record, now

FINISHED = ("active", "cancelled")


class Operators:
    def __init__(self, record: Record, gateways: Gateways, trap: bool) -> None:
        self._record, self._gateways = record, gateways
        self._custom: dict[str, Any] = {"custom": {"trap": {}}} if trap else {}
        self._long_rules: dict[int, Any] = {}
        self._dating = random.Random(f"dates {record.seed}")
        self.declaration: Callable[[], dict[str, Any]] = dict
        """Gives each order's sums and views."""
        self.has_level_7 = False
        """Whether the cluster had it when the run began. Budgets and credits need it."""
        self.billed = range(min(8, len(record.advertisers)))
        self.about_to: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)
        """Set just before a call of that kind, so that a fault can be aimed at it."""

    async def _insist(self, method: str, path: str, body: Any = None, seconds: float = 10) -> Call:
        return await self._gateways.insist(self._record.calls, method, path, body, seconds)

    async def list_epochs(self) -> list[dict[str, Any]]:
        call = await self._insist("GET", "/v1/epochs")
        if call.status == 200:
            self._record.epochs = [each | {"rules": await self._rules_of(each)} for each in call.reply["epochs"]]
        return self._record.epochs

    async def _rules_of(self, epoch: dict[str, Any]) -> Any:
        """The list of epochs leaves out long rules."""
        if epoch["rules"] is not None or epoch["state"] == "cancelled":
            return epoch["rules"]
        if (number := epoch["epoch"]) not in self._long_rules:
            self._long_rules[number] = (await self._insist("GET", f"/v1/epochs/{number}")).reply.get("rules")
        return self._long_rules[number]

    async def order(self, rules: dict[str, Any], start: int | None, activate: bool) -> str:
        """Returns its note. Activated epochs take turns between the cluster's first definition and version 1."""
        epochs, note = self._record.epochs or await self.list_epochs(), f"check {now():.3f}"
        definition = epochs[0]["definition"] if sum(each["activated"] for each in epochs) % 2 else 1
        body = {"replay_from": start, "activate": activate, "note": note, **self.declaration()}
        await self._insist("POST", "/v1/epochs", body | {"rules": rules | self._custom, "definition": definition})
        return note

    async def run_epochs(self) -> None:
        """In turn: stage and cancel; stage and activate; roll back at once; change only open windows."""
        draw, record = random.Random(f"epochs {self._record.seed}"), self._record
        await asyncio.sleep(4)
        for turn in range(1000):
            for _ in range(2 if turn % 3 == 0 else 1):
                await self._epoch(draw, random_rules(draw), record.spans[0][0], "cancel")
            if turn % 3 == 0:
                await self._epoch(draw, random_rules(draw), draw.choice(record.spans)[0] + 2 * MINUTE, "activate")
            elif turn % 3 == 1:
                active = [each for each in record.epochs if each["state"] == "active"]
                await self._epoch(draw, active[-2:][0]["rules"], record.spans[0][0], None)
            else:
                await self._epoch(draw, random_rules(draw), None, None)
            if now() > record.ended:
                return

    async def _epoch(self, draw: random.Random, rules: dict[str, Any], start: int | None, then: str | None) -> None:
        if now() > self._record.ended - self._record.settings.ahead_ms - 3000:
            await asyncio.sleep(max(0, self._record.ended - now()) / 1000 + 0.01)
            return
        await self.list_epochs()
        self.about_to["staging" if then else "activation"].set()
        note = await self.order(rules, start, activate=then is None)
        newest = (await self.list_epochs())[-1]
        path = f"/v1/epochs/{newest['epoch']}"
        if newest["note"] != note and newest["state"] in FINISHED:
            return
        if draw.random() < 0.5:
            await self._insist("POST", f"{path}/pause")
            for more in {}, {"rules": self._custom, "replay_from": self._record.spans[0][0]}:
                second = {"activate": False, "note": "second", **more}
                await self._gateways.call(self._record.calls, "POST", "/v1/epochs", second)
            await asyncio.sleep(draw.uniform(0, 2))
            await self._insist("POST", f"{path}/resume")
        if then == "activate" or (then and draw.random() < 0.6):
            while (state := (await self._insist("GET", path)).reply.get("state")) not in ("staged", *FINISHED):
                if now() > self._record.ended:
                    break
                if state == "paused":
                    await self._lift_pause(newest["epoch"])
                await asyncio.sleep(0.3)
            await self._gateways.call(self._record.calls, "GET", f"{path}/preview")
            await asyncio.sleep(draw.uniform(0.5, 2))
        if then == "activate" and now() < self._record.ended:
            self.about_to["activation"].set()
            await self._insist("POST", f"{path}/activate")
        await self.finish_epochs()

    async def finish_epochs(self) -> None:
        """Tries to cancel what is unfinished, which must fail after activation, and waits for the end."""
        tried = set()
        while unfinished := [each for each in await self.list_epochs() if each["state"] not in FINISHED]:
            for each in unfinished:
                if each["epoch"] not in tried or not each["activated"]:
                    tried.add(each["epoch"])
                    await self._insist("POST", f"/v1/epochs/{each['epoch']}/cancel")
                elif each["state"] == "paused":
                    await self._lift_pause(each["epoch"])
            await asyncio.sleep(0.5)

    async def _lift_pause(self, epoch: int) -> None:
        """A request that was given up has paused it after all. Status must say so, and the operator then resumes."""
        path, silent = f"/v1/epochs/{epoch}", 0
        while (await self._insist("GET", path)).reply.get("state") == "paused":
            if f"paused replay of epoch {epoch}:" in str((await self._insist("GET", "/v1/status")).reply):
                break
            if (silent := silent + 1) > 20:
                self._record.troubles.append(("status", f"for 10 s it did not name the paused epoch {epoch}"))
                break
            await asyncio.sleep(0.5)
        await self._insist("POST", f"{path}/resume")

    async def run_invoices(self, advertiser: int) -> None:
        """Bills a minute or two at a time. Some periods are repeated, overlap or are still open."""
        draw, record = random.Random(f"invoices {advertiser} {self._record.seed}"), self._record
        currency = "JPY" if advertiser % 4 == 3 else "USD"
        await self._set_rates(draw, advertiser, currency, budgets=self._budgets(advertiser))
        crediting, path = (
            random.Random(f"credits {advertiser} {record.seed}"),
            f"/v1/advertisers/{record.advertisers[advertiser]}/credits",
        )
        while now() < record.ended:
            await asyncio.sleep(draw.uniform(1, 7))
            if self.has_level_7 and crediting.random() < 0.3:
                number = crediting.randrange(1, 12)  # So some are posted again.
                await self._insist("POST", path, {"id": f"ticket-{number}", "amount": f"{(-1) ** number * number}"})
            if draw.random() < 0.2:
                await self._set_rates(draw, advertiser, currency)
            if self._dating.random() < 0.2:
                span = record.spans[-1] if self._dating.random() < 0.6 else self._dating.choice(record.spans)
                await self._set_rates(self._dating, advertiser, currency, self._dating.randrange(*span, MINUTE))
            first, last = record.spans[-1] if draw.random() < 0.6 else draw.choice(record.spans)
            start = draw.randrange(first + MINUTE, min(last, int(now())), MINUTE)
            end = min(last, start + draw.choice([1, 1, 2]) * MINUTE)
            if self._dating.random() < 0.3:
                # The first minute is invoiced only at the very end, so a dry run that issues is noticed.
                period = self._dating.choice([(start, end), (first, first + MINUTE)])
                await self._issue(advertiser, *period, dry_run=True)
            self.about_to["invoicing"].set()
            await self._issue(advertiser, start, end)

    def _budgets(self, advertiser: int) -> list[dict[str, Any]]:
        """The advertiser's own and those of two campaigns. They are set once, and every later PUT must keep them."""
        if not (self.has_level_7 and advertiser % 2):
            return []
        draw = random.Random(f"budgets {advertiser} {self._record.seed}")
        kinds = ("total", 3), ("day", 1), ("total", 1)
        return [{"budgets": {kind: str(round(size * 10 ** draw.uniform(1, 3.5)))}} for kind, size in kinds]

    async def _set_rates(
        self,
        draw: random.Random,
        advertiser: int,
        currency: str,
        start: int | None = None,
        budgets: Sequence[dict[str, Any]] = (),
    ) -> None:
        cpm, cpc, special = (f"{draw.randint(1, 3000) * 0.005:.3f}" for _ in range(3))
        rates = {"currency": currency, "tz": "UTC", "cpm": cpm, "cpc": cpc, "campaigns": {"c1": {"cpc": special}}}
        if budgets:
            rates |= budgets[0] | {"campaigns": {"c1": {"cpc": special} | budgets[1], "c2": budgets[2]}}
        dated = rates if start is None else {**rates, "from": start}
        await self._insist("PUT", f"/v1/advertisers/{self._record.advertisers[advertiser]}/rates", dated)

    async def _issue(self, advertiser: int, start: int, end: int, **more: bool) -> Call:
        body = {"advertiser": self._record.advertisers[advertiser], "from": start, "to": end, **more}
        return await self._insist("POST", "/v1/invoices", body)

    async def close_books(self, advertiser: int) -> None:
        """A last invoice, for a minute kept for it, settles all earlier ones. Then each is read again."""
        first = self._record.spans[-1][0]
        last = await self._issue(advertiser, first, first + MINUTE)
        listing = await self._insist("GET", f"/v1/invoices?advertiser={self._record.advertisers[advertiser]}")
        await self._insist("GET", f"/v1/advertisers/{self._record.advertisers[advertiser]}/rates/history")
        for invoice in listing.reply.get("invoices", []):
            await self._insist("GET", f"/v1/invoices/{invoice['id']}")
        oldest = [each["id"] for each in listing.reply.get("invoices", [])[:2]]
        for key in oldest + ([last.reply["id"]] if last.status == 200 else []):
            await self._insist("POST", f"/v1/invoices/{key}/verify", seconds=120)
