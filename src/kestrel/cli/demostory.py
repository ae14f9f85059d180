"""What happens in `kestrel demo`, in order. It uses only the public API."""

import asyncio
import random
import textwrap
import time
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from kestrel.cli.demotraffic import BUDGETED, MEASURES, RATES, VICTIM, VISITS_A_MINUTE, Event, Traffic
from kestrel.cli.output import say
from kestrel.client import AsyncClient, Window
from kestrel.client.tasks import task_group
from kestrel.errors import KestrelError
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.times import format_minute, now_ms

HISTORY_DAYS = 7
TICK_S = 0.1
CALM_S = 8.0
ATTACK_S = 8.0


def _impressions(window: Window) -> int:
    """Filtered ones too: the replay may switch a minute so soon after it closes that a stream shows both at once."""
    return sum(tally["impressions"] + tally["invalid_impressions"] for tally in window["campaigns"].values())


def _click_rate(row: dict[str, Any]) -> float:
    return float(row["clicks"] / max(1, row["impressions"]))


class Story:
    def __init__(self, client: AsyncClient, data: Path, ad_page: str) -> None:
        self._client = client
        self._data = data
        self._ad_page = ad_page
        self._traffic = Traffic()
        self._began = time.monotonic()
        self._now = now_ms() // MINUTE_MS
        self._first = self._now - HISTORY_DAYS * DAY_MINUTES
        self._billed_until = self._now - 60
        self._attacking = False

    async def tell(self, once: bool) -> None:
        await self._introduce()
        self._now = now_ms() // MINUTE_MS  # The minute that is watched as it turns exact must still be open.
        async with task_group() as tasks:
            live = tasks.create_task(self._send_live())
            invoice = await self._plot(tasks.create_task(self._point_out_exact()))
            if once:
                live.cancel()
            else:
                self._narrate("Traffic keeps flowing until Ctrl-C. To look around, try:")
                say(f"      kestrel counts {VICTIM} --follow --dir {self._data}")
                say(f"      kestrel counts {VICTIM} --view audience --step total --dir {self._data}")
                say(f"      kestrel breakdown --by publisher,ip --from 7d --top 20 --dir {self._data}")
                say(f"      kestrel invoice evidence {invoice} -o evidence.csv --dir {self._data}")

    def _narrate(self, text: str) -> None:
        seconds = round(time.monotonic() - self._began)
        stamp = f"{seconds // 60}:{seconds % 60:02}  "
        for line in textwrap.wrap(
            text, 110, initial_indent=stamp, subsequent_indent=" " * len(stamp), break_on_hyphens=False
        ):
            say(line)

    async def _introduce(self) -> None:
        await self._client.call("POST", "/v1/settings", {"add_types": ["conversion"]})
        since = {"replay_from": format_minute(self._first - DAY_MINUTES), "note": "Sums and a view"}
        await self._epoch_reaches(await self._order(MEASURES | since), "active")
        for advertiser, rates in RATES.items():
            await self._client.call("PUT", f"/v1/advertisers/{advertiser}/rates", rates)
        own = await self._client.call("POST", "/v1/tokens", {"kind": "advertiser", "advertiser": VICTIM})
        access = self._client.transport.access
        say()
        say(f"Dashboard:  {access.gateways[0]}/#{urlencode({'token': own['token'], 'advertiser': VICTIM})}")
        say(f"Operators:  {access.gateways[0]}/admin#{urlencode({'token': access.token})}")
        say(f"A real ad:  {self._ad_page}/")
        say()

    async def _plot(self, turned_exact: asyncio.Task[None]) -> str:
        """Gives the first invoice's id."""
        self._narrate("Live traffic is flowing. Some events come late and some twice; each counts once.")
        await self._seed()
        first = await self._invoice(self._first, self._billed_until)
        self._narrate(f"{VICTIM} is invoiced for the week: {first['total']} {first['currency']}.")
        conversions = sum(line.get("types", {}).get("conversion", {}).get("count", 0) for line in first["lines"])
        self._narrate(
            f"That bills each impression at its own auction price, the clicks, and {conversions:,} conversions."
        )
        await self._point_out_budget(first)
        await asyncio.sleep(CALM_S)
        self._attacking = True
        self._narrate(f"The clicks of {VICTIM} look odd. Watch its click rate.")
        await asyncio.sleep(ATTACK_S)
        farm = await self._find_farm()
        await self._block(farm)
        await self._replay(farm)
        exact_until = (await self._client.counts(VICTIM, self._now * MINUTE_MS, (self._now + 1) * MINUTE_MS))[
            "exact_until"
        ]
        second = await self._invoice(self._billed_until, exact_until)
        credit = sum(Decimal(line["amount"]) for line in second["adjustments"])
        clicks = sum(line["clicks"] for line in second["adjustments"])
        self._narrate(
            f"The first invoice never changes. The next one adjusts it by {clicks:,} clicks, "
            f"{credit} {second['currency']}: the farm is off the bill."
        )
        await turned_exact
        return str(first["id"])

    async def _point_out_budget(self, invoice: dict[str, Any]) -> None:
        (standing,) = (await self._client.call("GET", f"/v1/advertisers/{VICTIM}/budgets"))["budgets"]
        budget, (over,) = standing["budgets"]["total"], invoice["overdelivery"]
        self._narrate(
            f"Its campaign {BUDGETED} ran out of its budget of {budget['limit']} at {budget['spent_at']}. "
            f"The invoice takes off the {over['amount'].lstrip('-')} that it cost after that."
        )

    async def _seed(self) -> None:
        events = await asyncio.to_thread(
            list, self._traffic.history(self._first, self._now, self._now - 2 * DAY_MINUTES)
        )
        delivery = await self._client.send(events)
        self._narrate(f"A week of history, {len(events):,} events, arrives late: durable at once, counted shortly.")
        await self._client.wait_saved(delivery)

    async def _invoice(self, start: int, end: int | str) -> Any:
        period = {"from": format_minute(start), "to": end if isinstance(end, str) else format_minute(end)}
        return await self._client.call("POST", "/v1/invoices", {"advertiser": VICTIM, **period})

    async def _find_farm(self) -> str:
        """The publisher with the highest click rate."""
        week = self._first * MINUTE_MS, self._now * MINUTE_MS
        rows = (await self._client.breakdown(["publisher"], *week, advertiser=VICTIM))["rows"]
        *honest, farm = sorted(rows, key=_click_rate)
        rows = (await self._client.breakdown(["publisher", "ip"], *week, advertiser=VICTIM, top=10_000))["rows"]
        addresses = sum(row["publisher"] == farm["publisher"] for row in rows)
        self._narrate(
            f"A breakdown of the week finds a click farm: {farm['publisher']} has a click rate of "
            f"{_click_rate(farm):.0%}, from {addresses} addresses. "
            f"No other publisher passes {_click_rate(honest[-1]):.1%}."
        )
        return str(farm["publisher"])

    async def _order(self, body: dict[str, Any]) -> str:
        """The new epoch's path. An order can't be sent twice, so a read waits out any outage first."""
        await self._client.counts(VICTIM, self._now * MINUTE_MS, (self._now + 1) * MINUTE_MS)
        return f"/v1/epochs/{(await self._client.call('POST', '/v1/epochs', body, repeatable=False))['epoch']}"

    async def _block(self, publisher: str) -> None:
        began = time.monotonic()
        path = await self._order({"add": {"block_publishers": [publisher]}, "note": f"Block {publisher}"})
        await self._epoch_reaches(path, "active")
        self._narrate(
            f"The fraud team blocks it. {time.monotonic() - began:.1f} s later its clicks are filtered, "
            "also in the minute that is still open."
        )

    async def _replay(self, publisher: str) -> None:
        self._narrate("It then replays the week under that rule, out of sight. Live counting carries on.")
        body = {
            "rules": {"block_publishers": [publisher]},
            "replay_from": format_minute(self._first),
            "activate": False,
            "note": f"Click farm on {publisher}",
            "notice": "Clicks by a bot were found, and are no longer billed.",
        }
        path = await self._order(body)
        if (await self._epoch_reaches(path, "staged", "active"))["state"] == "staged":
            total = (await self._client.call("GET", f"{path}/preview"))["total"]
            await self._client.call("POST", f"{path}/activate")
            self._narrate(
                f"The preview shows that the farm was there for two days: {total['clicks']:,} clicks, "
                f"{total['money'].get('USD', 0)} USD. "
                "Activated: it switches within seconds."
            )
        await self._epoch_reaches(path, "active")
        self._narrate("The whole week switched at once. The farm's events now show as filtered traffic.")

    async def _epoch_reaches(self, path: str, *states: str) -> Any:
        while (epoch := await self._client.call("GET", path))["state"] not in states:
            if epoch["state"] in ("failed", "cancelled"):
                raise KestrelError(f"the demo's replay is {epoch['state']}, so the story ends here")
            await asyncio.sleep(0.5)
        return epoch

    async def _point_out_exact(self) -> None:
        provisional = None
        async for message in self._client.reader(VICTIM).stream(self._now * MINUTE_MS):
            for window in message["windows"]:
                if window["start"] != format_minute(self._now):
                    continue
                if window["kind"] != "exact":
                    provisional = _impressions(window)
                    continue
                live = "" if provisional is None else f" Live, it had shown {provisional:,}."
                self._narrate(
                    f"Minute {window['start'][11:16]} UTC has closed, and a recount from disk made it exact: "
                    f"{_impressions(window):,} impressions.{live}"
                )
                return

    async def _send_live(self) -> None:
        while True:
            now = now_ms()
            events: list[Event] = []
            if random.random() < VISITS_A_MINUTE / 60 * TICK_S:
                delay = random.choices((0, 3000, 10 * MINUTE_MS), (90, 7, 3))[0]
                events += self._traffic.visit(now - delay)
            if self._attacking:
                events += self._traffic.bot(now)
            resent = [event for event in events if random.random() < 0.05]
            await self._client.send(events)
            await self._client.send(resent)
            await asyncio.sleep(TICK_S)
