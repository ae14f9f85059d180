"""Faults that harm no disk: a lack of descriptors or memory, hang-ups, requests at their limits, and overload."""

import asyncio
import contextlib
import gzip
import os
import random
import re
import resource
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

from msgspec import json, msgpack
from msgspec.structs import replace

from .events import random_rules
from .flood import Order
from .local import SERVING, Node
from .parts import Parts
from .record import MINUTE, NO_ANSWER, NOT_SENT, Flood, Outcomes, Shot, now

STRAINS = [
    *("no-descriptors", "no-descriptors-all", "no-descriptors-and-kill", "few-descriptors"),
    *("no-memory", "no-memory-all", "hang-ups", "hang-ups-and-kill", "largest-rates", "largest-bodies"),
    *("longest-lists", "largest-reads", "flood-events", "flood-reads", "flood-connections", "flood-and-kill"),
]
_EVENTS = Order("events", clients=400, events=1000)
_READS = Order("reads", clients=400)
_CONNECTIONS = Order("events", clients=1500, events=1, reconnect=True, patience_s=2)
_HANG_UPS = Order("hang-ups", clients=15, events=20)
_FLOOD_S = 12
_CALM_S = 10
"""After a flood, the cluster may go on refusing for so long, while it works off what it took."""
_CAMPAIGNS = 440_000
_LIST = 1_000_000
_BODY_EVENTS = 250_000


class Strains(Parts):
    # Descriptors and memory

    async def no_descriptors(self) -> None:
        nodes = self._nodes(1)
        with self._surviving([]):
            await self._lack(resource.RLIMIT_NOFILE, nodes)

    async def no_descriptors_all(self) -> None:
        with self._surviving([]):
            await self._lack(resource.RLIMIT_NOFILE, self._cluster.nodes)

    async def no_descriptors_and_kill(self) -> None:
        """The others must take over, and bring the node up to date, while they can open nothing."""
        [victim] = self._nodes(1)
        others = [node for node in self._cluster.nodes if node is not victim]
        await asyncio.gather(self._lack(resource.RLIMIT_NOFILE, others), self._down([victim]))

    async def few_descriptors(self) -> None:
        """All nodes restart with a hard limit of 1,024, and each gets more senders than that."""
        nodes = self._cluster.nodes
        for node in nodes:
            node.command[:0] = limit = ["prlimit", "--nofile=1024"]
        try:
            await self._down(nodes)
            await self._recovered()
            with self._surviving([]):
                async with self._ordeal(mendable=True, outage=True):
                    await self._flood(Order("events", clients=1200, events=8), seconds=20)
            await self._await_calm()
        finally:
            for node in nodes:
                del node.command[: len(limit)]
        await self._down(nodes)

    async def no_memory(self) -> None:
        await self._lack_memory(self._nodes(1))

    async def no_memory_all(self) -> None:
        await self._lack_memory(self._cluster.nodes)

    async def _lack_memory(self, nodes: list[Node]) -> None:
        """Any allocation may fail, so a node may end. It is then started again, as by its supervisor."""
        await asyncio.gather(self._lack(resource.RLIMIT_AS, nodes), self._flood(replace(_EVENTS, clients=4), seconds=6))
        while not_ready := [node for node in nodes if not await self._is_ready(node)]:
            for node in (each for each in not_ready if not each.running):
                self._note(f"({node.name} ended)")
                await node.end()
                node.start()
            await asyncio.sleep(0.5)

    async def _is_ready(self, node: Node) -> bool:
        return (await self._gateways.request("GET", "/healthz", url=node.url, seconds=2)).status == 200

    async def _lack(self, kind: int, nodes: list[Node]) -> None:
        """For 12 s, every process of these nodes has nothing to spare, or little, in turn."""
        draw, usual = random.Random(self._draw.random()), resource.getrlimit(kind)
        async with self._ordeal(mendable=True, outage=True, ends_nodes=kind != resource.RLIMIT_NOFILE):
            try:
                for _ in range(6):
                    spare = draw.choice([-1000, 0, 1, 3])
                    for pid in (pid for node in nodes for pid in node.family()):
                        with contextlib.suppress(OSError):
                            resource.prlimit(pid, kind, (_limit(kind, pid, spare), usual[1]))
                    await asyncio.sleep(2)
            finally:
                for _ in range(3):  # A process that starts meanwhile inherits its parent's limit.
                    for pid in (pid for node in nodes for pid in node.family()):
                        with contextlib.suppress(OSError):
                            resource.prlimit(pid, kind, usual)
                    await asyncio.sleep(0.1)

    @contextlib.contextmanager
    def _surviving(self, kinds: list[str]) -> Iterator[None]:
        """No node may end meanwhile, nor the last of a node's processes of these kinds."""
        before = [(node, kind, node.pids(kind)) for node in self._cluster.nodes for kind in kinds]
        yield
        ended = [node.name for node in self._cluster.nodes if not node.running]
        ended += [f"{kind} of {node.name}" for node, kind, pids in before if pids and not {*pids} & {*node.pids(kind)}]
        if ended:
            self._record.troubles.append(("survival", f"{ended} ended in {self._fault.what}"))

    @contextlib.asynccontextmanager
    async def _harmless(self) -> AsyncIterator[None]:
        """Whatever clients do meanwhile, no process ends, saving goes on, and leaders don't keep changing."""
        before = await self._terms()
        with self._surviving([SERVING]):
            async with self._ordeal(live=True, mendable=True):
                yield
                await self._expect_answers()
        changes = [new - old for old, new in zip(before, await self._terms(), strict=True)]
        self._note(f"({sum(changes)} changes of leader)")
        if sum(changes) > 2 * len(changes):  # The coordinator may move a leader away from a busy machine, and back.
            self._record.troubles.append(("survival", f"leaders changed {changes} times in {self._fault.what}"))

    async def _takeovers(self) -> int:
        """Unlike the terms, they leave out the coordinator's handovers."""
        total = 0
        for url in self._cluster.urls:
            while (reply := await self._gateways.request("GET", "/metrics", url=url)).status != 200:
                await asyncio.sleep(0.2)
            total += sum(int(float(each)) for each in re.findall(rb"\nkestrel_takeovers (\S+)", reply.body))
        return total

    async def _terms(self) -> list[int]:
        status = await self._gateways.insist([], "GET", "/v1/status")
        return [each["term"] for each in status.reply["partitions"]]

    # Floods

    async def hang_ups(self) -> None:
        async with self._harmless():
            await self._flood(_HANG_UPS)

    async def hang_ups_and_kill(self) -> None:
        await asyncio.gather(self._flood(_HANG_UPS), self._fail_soon())

    async def flood_events(self) -> None:
        await self._overload(_EVENTS)

    async def flood_reads(self) -> None:
        await self._overload(_READS)

    async def flood_connections(self) -> None:
        """All nodes share a core, since connecting costs the client as much as a gateway."""
        await self._overload(_CONNECTIONS, cores=1)

    async def flood_and_kill(self) -> None:
        with self._on_few_cores():
            await asyncio.gather(*map(self._flood, (_EVENTS, _READS, _CONNECTIONS)), self._fail_soon())
        await self._recovered()
        await self._await_calm()

    async def _fail_soon(self) -> None:
        await asyncio.sleep(3)
        await self._draw.choice([self.kill, self.pause, self.kill_all, self.pause_in_turn])()

    async def _overload(self, order: Order, cores: int = 3) -> None:
        """It must end while the cluster still has only those few cores."""
        before = await self._takeovers()
        with self._on_few_cores(cores):
            async with self._harmless():
                flood = await self._flood(order, steady=True)
            await self._await_calm()
        flood.takeovers = await self._takeovers() - before
        self._note(f"({sum(each.is_unanswered for each in flood.shots):,} unanswered)")
        self._note(f"({sum(each.status == 429 for each in flood.shots):,} of {len(flood.shots):,} refused)")

    async def _await_calm(self) -> None:
        """No other fault begins until the check has had time to see refusals that don't end."""
        due = now() + _CALM_S * 1000
        await asyncio.sleep(_CALM_S + 3)
        self._record.floods[-1].calm = due, now()

    @contextlib.contextmanager
    def _on_few_cores(self, most: int = 3) -> Iterator[None]:
        """Each node gets one core for all its processes, so that one client process can overload the cluster."""
        cores = sorted(os.sched_getaffinity(0))
        few = random.Random(self._draw.random()).sample(cores, len(cores))[:most]

        def confine(node: Node, allowed: list[int]) -> None:
            for thread in (each for pid in node.family() for each in Path(f"/proc/{pid}/task").glob("*")):
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(int(thread.name), allowed)

        for n, node in enumerate(self._cluster.nodes):
            confine(node, [few[n % len(few)]])
        try:
            yield
        finally:
            for node in self._cluster.nodes:
                confine(node, cores)

    def _new_flood(self, advertisers: int, steady: bool = False) -> Flood:
        record = self._record
        names = [f"{record.advertisers[0]}-flood{len(record.floods)}-{n}" for n in range(advertisers)]
        record.floods.append(flood := Flood(self._fault.what, names, now(), steady=steady))
        return flood

    async def _flood(self, order: Order, seconds: float = _FLOOD_S, steady: bool = False) -> Flood:
        """It has a token of its own, so that gateways can tell it from the clients that keep to their rate."""
        flood, seed = self._new_flood(min(8, order.events), steady), self._draw.random()
        issued = await self._gateways.insist([], "POST", "/v1/tokens", {"kind": "admin"})
        names = {"advertisers": flood.advertisers, "watched": self._record.advertisers[-6:]}
        order = replace(order, urls=self._cluster.urls, seconds=seconds, seed=seed, **names)
        command, pipe = (sys.executable, "-m", f"{__package__}.flood"), asyncio.subprocess.PIPE
        env = os.environ | {"KESTREL_TOKEN": issued.reply["token"]}
        process = await asyncio.create_subprocess_exec(*command, env=env, stdin=pipe, stdout=pipe)
        output, _ = await process.communicate(json.encode(order))
        flood.shots, flood.ended = msgpack.decode(output, type=list[Shot]), now()
        return flood

    # Requests at their limits

    async def _ask_large(self, method: str, path: str, body: bytes | None = None) -> bytes:
        """One client hangs up before the answer, and another waits for it."""
        options: dict[str, Any] = {"data": body, "headers": {"Content-Type": "application/json"}}
        await self._gateways.request(method, path, seconds=self._draw.uniform(0.1, 1), **options)
        while True:
            reply = await self._gateways.request(method, path, seconds=60, **options)
            if reply.status not in (429, 503, NO_ANSWER, NOT_SENT):
                break
            await asyncio.sleep(1)
        if reply.status != 200:
            self._record.troubles.append(("errors", f"{method} {path} got {reply.status} {reply.body[:300]!r}"))
        return reply.body

    async def largest_rates(self) -> None:
        name = f"{self._record.advertisers[0]}-rates"
        campaigns = await asyncio.to_thread(lambda: {f"campaign-{n:07}": {"cpc": "0.55"} for n in range(_CAMPAIGNS)})
        rates = json.encode({"currency": "USD", "cpm": "2.50", "cpc": "0.40", "campaigns": campaigns})
        start = self._record.spans[-1][0]
        invoice = json.encode({"advertiser": name, "from": start, "to": start + MINUTE, "dry_run": True})
        async with self._harmless():
            await self._ask_large("PUT", f"/v1/advertisers/{name}/rates", rates)
            await self._ask_large("POST", "/v1/invoices", invoice)
            await self._ask_large("GET", f"/v1/advertisers/{name}/rates/history")
            for path in f"/v1/advertisers/{name}/rates", f"/v1/spend?advertiser={name}":
                if (count := (await self._ask_large("GET", path)).count(b'"campaign-')) != _CAMPAIGNS:
                    self._record.troubles.append(("rates", f"{path} has {count} campaigns of {_CAMPAIGNS}"))

    async def largest_bodies(self) -> None:
        """Each gateway gets the most events that a body may hold: as lines, as an array, and one too many."""
        flood = self._new_flood(8)

        def write(shot: Shot, count: int, array: bool) -> bytes:
            line = f'{{"id":"{shot.number}-%d","type":"click","advertiser":"%s","campaign":"{shot.number}",'
            line += f'"time":{int(shot.sent)},"note":"{"x" * 100}"}}'
            lines = [line % (n, flood.advertisers[n % 8]) for n in range(count)]
            return gzip.compress((f"[{','.join(lines)}]" if array else "\n".join(lines)).encode(), 1)

        async def send(url: str) -> None:
            for count, array in (_BODY_EVENTS, False), (_BODY_EVENTS + 1, False), (_BODY_EVENTS, True):
                flood.shots.append(shot := Shot(len(flood.shots), now(), NO_ANSWER, in_doubt=count))
                headers = {"Content-Type": "application/json", "Content-Encoding": "gzip"}
                body = await asyncio.to_thread(write, shot, count, array)
                reply = await self._gateways.request("POST", "/v1/events", url=url, data=body, headers=headers)
                if reply.status > 0 and reply.headers["Content-Type"].startswith("application/problem+json"):
                    shot.in_doubt = 0
                elif reply.status > 0:
                    outcomes = json.decode(reply.body, type=Outcomes)
                    shot.durable, shot.in_doubt = outcomes.saved + len(outcomes.pending), len(outcomes.unconfirmed)
                if count > _BODY_EVENTS:
                    shot.durable = shot.in_doubt = 0
                else:
                    shot.status, shot.retry_after = reply.status, "Retry-After" in reply.headers

        async with self._harmless():
            await asyncio.gather(*map(send, self._cluster.urls[:3]))
        flood.ended = now()

    async def longest_lists(self) -> None:
        """An order for the open windows, whose lists name nobody who has events."""
        rules = random_rules(random.Random(self._draw.random()))
        rules["block_users"] = [f"absent-{n}" for n in range(_LIST)]
        async with self._harmless():
            await self._operators.order(rules, None, activate=True)

    async def largest_reads(self) -> None:
        name, (first, _), (_, last) = self._record.advertisers[0], self._record.spans[0], self._record.spans[-1]
        week, everything = f"from={last - 10_080 * MINUTE}&to={last}", f"from={first}&to={last}"
        paths = [f"/v1/counts?advertiser={name}&{week}{more}" for more in ("", "&top=3", "&format=csv")]
        paths += [f"/v1/log?advertiser={name}&{everything}", f"/v1/changes?from={first}", "/v1/files", "/v1/spend"]
        paths += [f"/v1/breakdown?by=ip,user,user_agent,publisher&top=100000&{everything}"]
        async with self._harmless():
            audit = self._ask_large("POST", "/v1/audit", json.encode({"from": first, "to": last}))
            await asyncio.gather(audit, *(self._ask_large("GET", path) for path in paths))


def _limit(kind: int, pid: int, spare: int) -> int:
    """What the process uses now, and so many more descriptors or mebibytes."""
    if kind == resource.RLIMIT_NOFILE:
        return max(3, len(os.listdir(f"/proc/{pid}/fd")) + spare)
    return max(0, int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize() + (spare << 20))
