"""Any of the faults, while a partition spreads by itself under one advertiser's surge."""

import asyncio
import contextlib
import random
from itertools import cycle

from .gateways import Gateways
from .machines import Machines
from .record import MINUTE, NO_ANSWER, Flood, Record, Shot, now
from .spreading import order_logs

_EVENTS, _SENDERS = 4000, 64
_RESENT_SHARE = 0.15
_NOTICED_WITHIN_S, _RESIZE_S, _GOES_ON_S = 20, 3, 6
_LASTS_S = 45
_GIVE_UP_MS = 60_000
_CATCH_UP_S = 30
"""For so long after a fault, the cluster takes a surge for senders that catch up. Every other surge waits for that."""


def _template(bulky: bool) -> bytes:
    """Random padding makes a log grow fast enough to be written past the page cache."""
    draw, line = random.Random(0), '{"id":"@N-%d","type":"%s","advertiser":"@A","campaign":"@N","time":@T%s}\n'
    paddings = (f',"pad":"{draw.randbytes(200).hex()}"' * bulky for _ in range(_EVENTS))
    return "".join(line % (n, "impression" if n % 100 else "click", pad) for n, pad in enumerate(paddings)).encode()


class Surger:
    """Sends surges. By itself it serves a running cluster, whose faults someone else causes."""

    def __init__(self, record: Record, gateways: Gateways, rate: int) -> None:
        self._record, self._gateways, self._surge_rate = record, gateways, rate
        self._template, self._has_spread = _template(record.bulky), False

    async def run(self) -> None:
        """One follows another, until the load ends."""
        draw = random.Random(f"surges {self._record.seed}")
        async with asyncio.TaskGroup() as surging:
            while now() < self._record.ended - 2000 * _NOTICED_WITHIN_S:
                surge, partition = await self.begin(surging, draw, 0)
                surge.ended = min(now() + _LASTS_S * 1000, self._record.ended)
                await self.await_spread(surge, partition, _LASTS_S)
                await asyncio.sleep(max(0, surge.ended - now()) / 1000)
        self.require_spread()

    async def begin(self, surging: asyncio.TaskGroup, draw: random.Random, rest_s: float) -> tuple[Flood, int]:
        """The partition first returns to one log."""
        name = f"{self._record.advertisers[0]}-s{len(self._record.floods)}"
        partition = await order_logs(self._gateways, name, 1)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._await_logs(partition, False), _NOTICED_WITHIN_S)
        await order_logs(self._gateways, name, "auto")
        await asyncio.sleep(rest_s)
        self._record.floods.append(surge := Flood("a surge", [name], now(), float("inf")))
        for _ in range(_SENDERS):
            surging.create_task(self._send_surge(surge, random.Random(draw.random())))
        return surge, partition

    async def await_spread(self, surge: Flood, partition: int, seconds: float) -> str:
        try:
            await asyncio.wait_for(self._await_logs(partition, True), seconds)
        except TimeoutError:
            return "spreads nothing"
        self._has_spread = True
        return f"spreads {partition} after {(now() - surge.began) / 1000:.0f} s"

    def require_spread(self) -> None:
        if not self._has_spread:
            self._record.troubles.append(("substance", "no surge made a partition spread"))

    async def _await_logs(self, partition: int, wanted: bool) -> None:
        while True:
            reply = await self._gateways.request("GET", "/v1/status", seconds=2)
            if reply.status == 200 and (status := reply.json())["partitions"]:
                work = [each["what"] for each in status["background"] if each["partition"] == partition]
                if wanted == (status["partitions"][partition]["logs"] > 1 or "new stripes" in str(work)):
                    return
            await asyncio.sleep(0.1)

    async def _send_surge(self, surge: Flood, draw: random.Random) -> None:
        """Each body is a campaign. Some that were saved are sent again, perhaps with a time of the minute before."""
        gap_ms = 1000 * _EVENTS * _SENDERS / self._surge_rate
        due = now() + draw.uniform(0, gap_ms)
        while due < surge.ended:
            await asyncio.sleep(max(0, due - now()) / 1000)
            earlier = draw.choice(surge.shots[-draw.choice([200, 10**6]) :]) if surge.shots else None
            if earlier and earlier.durable == _EVENTS and draw.random() < _RESENT_SHARE:
                await self._deliver(surge, Shot(earlier.number, earlier.sent - draw.choice([0, MINUTE]), NO_ANSWER))
            else:
                surge.shots.append(shot := Shot(len(surge.shots), now(), NO_ANSWER))
                await self._deliver(surge, shot)
            due = max(due + gap_ms, now())

    async def _deliver(self, surge: Flood, shot: Shot) -> None:
        body = self._template.replace(b"@N", b"%d" % shot.number).replace(b"@T", b"%d" % shot.sent)
        body, until = body.replace(b"@A", surge.advertisers[0].encode()), now() + _GIVE_UP_MS
        while body and now() < until:
            headers = {"Content-Type": "application/x-ndjson"}
            reply = await self._gateways.request("POST", "/v1/events", data=body, headers=headers)
            if reply.status > 0 and reply.status not in (200, 202, 408, 429, 503):
                self._record.troubles.append(("errors", f"a surge got {reply.status}: {reply.body[:300]!r}"))
                break
            if "saved" in (outcomes := reply.json() or {}):
                left = sorted(outcomes["refused"] + outcomes["unconfirmed"])
                lines = body.splitlines(keepends=True) if left else []
                body, shot.durable = b"".join(lines[index] for index in left), _EVENTS - len(left)
            await asyncio.sleep(max(0.1, float(reply.headers.get("Retry-After", 0))) if body else 0)
        shot.in_doubt = _EVENTS - shot.durable


class Surges(Machines):
    """Before each fault the partition returns to one log. The fault comes soon after the cluster has chosen more."""

    def __init__(self, *arguments, rate: int) -> None:
        super().__init__(*arguments)
        self._surger, self._rests_s = Surger(self._record, self._gateways, rate), cycle((_CATCH_UP_S, 0))

    async def _go_on(self) -> None:
        await super()._go_on()
        self._surger.require_spread()

    async def _suffer(self, kind: str) -> bool:
        async with asyncio.TaskGroup() as self._surging:
            return await super()._suffer(kind)

    async def _aim(self) -> str:
        surge, partition = await self._surger.begin(self._surging, self._draw, next(self._rests_s))
        outcome = await self._surger.await_spread(surge, partition, _NOTICED_WITHIN_S)
        await asyncio.sleep(self._draw.uniform(0, _RESIZE_S))
        surge.ended = now() + _GOES_ON_S * 1000
        return f" in a surge that {outcome}"
