"""Faults of one part of a node or a cluster: serving processes, the bucket, history nodes and changes of the rules."""

import asyncio
import contextlib
import os
import random
import signal
import sys
from collections.abc import AsyncIterator, Iterator

from .bucket import Mood
from .disasters import Disasters
from .events import random_rules
from .faults import empty_folder
from .gateways import BROKEN, Gateways
from .local import SERVING, Node
from .operators import FINISHED
from .record import MINUTE, now

PART_FAULTS = [
    *("kill-serving", "pause-serving", "hang-serving", "cut-off-serving", "cut-off-all-serving", "orphan-serving"),
    *("revoke-reader", "kill-replay", "urgent-rules", "kill-one-serving", "pause-one-serving", "late-pause"),
    "rush",
]
BUCKET_FAULTS = [
    *("bucket-down", "bucket-paused", "bucket-throttling", "bucket-cutting", "bucket-garbling", "bucket-and-kill"),
    *("bucket-and-empty", "kill-history", "destroy-history"),
]
_REPLACED_S = 20
"""A silent serving process is replaced after about 4 s. The rest is for a busy machine."""
_CUT_OFF_S = 12
"""Long enough for the check of streams to see five old messages in a row."""
_REVOKED_S = 2
_RUSH_S = 14
_FIRST_TASK_S = 20


def _signal(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


@contextlib.contextmanager
def _paused(pids: list[int]) -> Iterator[None]:
    for pid in pids:
        _signal(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            _signal(pid, signal.SIGCONT)


class Parts(Disasters):
    # Serving processes

    async def _serving(self, count: int) -> list[tuple[Node, int]]:
        """All the serving processes on so many nodes."""
        found = []
        for node in self._nodes(count):
            while not (pids := node.pids(SERVING)):
                await asyncio.sleep(0.1)
            found += [(node, pid) for pid in pids]
            self._cluster.most_serving = max(self._cluster.most_serving, len(node.pids(SERVING)))
            self._note(f"({len(pids)})")
        return found

    async def kill_one_serving(self) -> None:
        """Its readers come back to the others, whose caches are at other positions."""
        async with self._ordeal(live=True, mendable=True):
            for _ in range(4):
                _signal(self._draw.choice(await self._serving(1))[1], signal.SIGKILL)
                await asyncio.sleep(self._draw.uniform(0.5, 3))
            await self._expect_answers()

    async def pause_one_serving(self) -> None:
        """A node fails meanwhile, so that it may wake to other leaders."""
        for _ in range(2):
            with _paused([self._draw.choice(await self._serving(1))[1]]):
                await self.pause()
            await asyncio.sleep(2)

    async def kill_serving(self) -> None:
        """For 10 s, so that some die while they start."""
        nodes, draw = self._nodes(self._draw.choice([1, 3])), random.Random(self._draw.random())
        async with self._ordeal(live=True, mendable=True):
            until = now() + 10_000
            while now() < until:
                draw.choice(nodes).signal_workers([SERVING], signal.SIGKILL)
                await asyncio.sleep(draw.uniform(0.05, 2))
            await self._expect_answers()

    async def pause_serving(self) -> None:
        """They wake with old caches, and with requests that waited."""
        for _ in range(3):
            with _paused([pid for _, pid in await self._serving(self._draw.choice([1, 3]))]):
                await asyncio.sleep(self._draw.choice([0.4, 1.2, 2.5, 3.5]))
            await asyncio.sleep(1.5)

    async def hang_serving(self) -> None:
        stopped = await self._serving(self._draw.choice([1, 3]))
        async with self._ordeal(live=True, mendable=True):
            with _paused([pid for _, pid in stopped]):
                await self._expect_answers()
                until = now() + _REPLACED_S * 1000
                while kept := [
                    node.name for node, pid in stopped if pid in node.pids(SERVING) or not node.pids(SERVING)
                ]:
                    if now() > until:
                        self._record.troubles.append(("recovery", f"{kept} got no new {SERVING}"))
                        break
                    await asyncio.sleep(0.2)

    async def cut_off_serving(self) -> None:
        """Its node is paused and loses its partitions, while it keeps its cache and its readers."""
        with _paused([node.pid for node, _ in await self._serving(1)]):
            await asyncio.sleep(_CUT_OFF_S)

    async def cut_off_all_serving(self) -> None:
        with _paused([node.pid for node in self._cluster.nodes]):
            await asyncio.sleep(_CUT_OFF_S)

    async def orphan_serving(self) -> None:
        """Only the node's own process is killed. Its children must end by themselves."""
        node = (await self._serving(1))[0][0]
        children = node.children()
        _signal(node.pid, signal.SIGKILL)
        await asyncio.sleep(6)
        if left := [kind for pid, kind in children.items() if node.is_running(pid)]:
            self._record.troubles.append(("recovery", f"{left} outlived {node.name} by 6 s"))
        await self._down([node])

    async def rush(self) -> None:
        """Readers connect to one gateway faster than it can serve them. Its serving processes die, and a node fails."""
        [node] = self._nodes(1)
        command = sys.executable, "-m", f"{__package__}.rush", node.url, str(_RUSH_S)
        readers = await asyncio.create_subprocess_exec(
            *command, env=os.environ | {"KESTREL_TOKEN": self._cluster.token}
        )
        try:
            await asyncio.sleep(_RUSH_S / 3)
            node.signal_workers([SERVING], signal.SIGKILL)
            await self._draw.choice([self.kill, self.pause])()
        finally:
            await readers.wait()

    async def revoke_reader(self) -> None:
        """Its connections are with the serving processes by then, and those may be paused as it is revoked."""
        calls, name, start = self._record.calls, self._record.advertisers[0], int(now()) // MINUTE * MINUTE
        issued = await self._gateways.insist(calls, "POST", "/v1/tokens", {"kind": "advertiser", "advertiser": name})
        reader, served = Gateways(self._cluster.urls, issued.reply["token"]), dict[str, float]()

        async def poll(url: str) -> None:
            while True:
                reply = await reader.request("GET", f"/v1/counts?from={start}&to={start + MINUTE}", url=url)
                if reply.status == 200:
                    served[f"a poll of {url}"] = reply.sent
                await asyncio.sleep(0.1)

        async def stream(url: str) -> None:
            with contextlib.suppress(*BROKEN):
                async with reader.session.get(f"{url}/v1/counts/stream") as response:
                    async for line in response.content:
                        if b'"windows"' in line:
                            served[f"a stream of {url}"] = now()

        async with reader.session, asyncio.TaskGroup() as group:
            tasks = [group.create_task(each(url)) for url in reader.urls for each in (poll, stream)]
            await asyncio.sleep(3)
            with _paused([pid for _, pid in await self._serving(self._draw.choice([0, 3]))]):
                await self._gateways.insist(calls, "DELETE", f"/v1/tokens/{issued.reply['id']}")
                await asyncio.sleep(0.5)
            due = now() + _REVOKED_S * 1000
            await asyncio.sleep(_REVOKED_S + 4)
            for task in tasks:
                task.cancel()
        if not served:
            self._record.troubles.append(("substance", "the token that was to be revoked never worked"))
        for what in (what for what, last in served.items() if last > due):
            self._record.troubles.append(("revocations", f"{what} was served {_REVOKED_S} s after the revocation"))

    # Epochs

    async def kill_replay(self) -> None:
        """The workers are stopped first, so that they die with a task in hand."""
        nodes = self._cluster.nodes + self._cluster.spares
        for _ in range(2):
            with _paused([pid for node in nodes if (pid := node.workers().get("replay"))]):
                await self._await_replay()
                for node in nodes:
                    node.signal_workers(["replay", "recount"], signal.SIGKILL)
            await asyncio.sleep(3)

    async def kill_history(self) -> None:
        """One spare node dies with tasks in hand and returns empty. The other wakes after its tasks were redone."""
        dying, *sleeping = self._draw.sample(self._cluster.spares, len(self._cluster.spares))
        async with self._holding_tasks():
            with _paused([node.pid for node in sleeping]):
                await self._down([dying], lambda: empty_folder(dying.folder))
                await self._linger()

    async def destroy_history(self) -> None:
        """All the spare nodes die at once with tasks in hand, and lose their disks."""
        spares = self._cluster.spares
        async with self._holding_tasks():
            await self._down(spares, lambda: [empty_folder(node.folder) for node in spares])

    @contextlib.asynccontextmanager
    async def _holding_tasks(self) -> AsyncIterator[None]:
        """Only the spare nodes' workers are stopped. A node that is stopped itself would be given no task."""
        spares, until = self._cluster.spares, now() + _FIRST_TASK_S * 1000
        while not all("replay" in node.workers() for node in spares) and now() < until:
            await asyncio.sleep(0.05)
        with _paused([pid for node in spares if (pid := node.workers().get("replay"))]):
            await self._await_replay()
            yield

    async def _await_replay(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(8):
                while (await self._operators.list_epochs())[-1]["state"] != "replaying":
                    await asyncio.sleep(0.1)
                self._note("(in a replay)")
                await asyncio.sleep(self._draw.uniform(0.3, 2))

    async def late_pause(self) -> None:
        """A request to pause a replay lies in a frozen node until after the operator has resumed."""
        [node], calls = self._nodes(1), self._record.calls
        while not (replays := [each for each in await self._operators.list_epochs() if each["state"] not in FINISHED]):
            if now() > self._record.ended:
                return
            await asyncio.sleep(0.1)
        path, frozen = f"/v1/epochs/{replays[0]['epoch']}", Gateways([node.url], self._cluster.token)
        async with frozen.session:
            await frozen.request("GET", "/healthz")
            for patience in 0.6, 0.2:  # After the longer, the pause must change nothing.
                with _paused([node.pid]):
                    await frozen.call(calls, "POST", f"{path}/pause", seconds=patience)
                    await self._gateways.call(calls, "POST", f"{path}/resume", seconds=1)
                await frozen.request("GET", "/healthz")
                await self._gateways.call(calls, "GET", path, seconds=1)

    async def urgent_rules(self) -> None:
        """Orders for the open windows only, some with long lists, overtake any replay while a leader fails."""
        draw, calls = random.Random(self._draw.random()), self._record.calls
        harm = asyncio.ensure_future(self._draw.choice([self.kill, self.pause, self.empty, self.kill_workers])())
        for _ in range(8):
            users = [f"u{each}" for each in draw.sample(range(30), 3)]
            users += [f"absent-{draw.getrandbits(40)}" for _ in range(draw.choice([0, 2000]))]
            await self._operators.order(random_rules(draw) | {"block_users": users}, None, activate=True)
            await asyncio.sleep(draw.choice([0, 0.3, 2]))
            for each in await self._operators.list_epochs():
                if each["replay_from"] and each["state"] not in FINISHED and draw.random() < 0.5:
                    path = f"/v1/epochs/{each['epoch']}/activate"
                    await self._gateways.call(calls, "POST", path, {"history_only": True})
        await harm

    # The bucket

    async def bucket_down(self) -> None:
        await self._ail(Mood.DOWN)

    async def bucket_paused(self) -> None:
        await self._ail(Mood.PAUSED)

    async def bucket_throttling(self) -> None:
        await self._ail(Mood.THROTTLING)

    async def bucket_cutting(self) -> None:
        await self._ail(Mood.CUTTING)

    async def bucket_garbling(self) -> None:
        await self._ail(Mood.GARBLING)

    async def _ail(self, mood: Mood) -> None:
        """Until the next window has closed. Late events keep arriving for the days that only the bucket has."""
        await self._await_objects()
        with self._bucket(mood):
            async with self._ordeal(live=True, mendable=True, looks_damaged=mood is Mood.GARBLING):
                await asyncio.gather(asyncio.sleep(10), self._expect_answers(), self._expect_closing())

    async def bucket_and_kill(self) -> None:
        """All nodes start while it fails, with cold caches."""
        await self._await_objects()
        with self._bucket(self._draw.choice([Mood.DOWN, Mood.PAUSED, Mood.GARBLING])):
            await asyncio.sleep(3)
            await self.kill_all()
            await self._expect_answers()
            await asyncio.sleep(8)

    async def bucket_and_empty(self) -> None:
        await self._await_objects()
        with self._bucket(Mood.DOWN):
            await self.empty()
            await self._expect_answers()
            await asyncio.sleep(8)

    async def _await_objects(self) -> None:
        while not any(each["object"] and not each["holders"] for each in (await self._files()).values()):
            await asyncio.sleep(1)

    @contextlib.contextmanager
    def _bucket(self, mood: Mood) -> Iterator[None]:
        bucket = self._cluster.bucket
        assert bucket
        bucket.mood, before = mood, bucket.reads[mood]
        try:
            yield
        finally:
            bucket.mood = Mood.WELL
            self._note(f"({mood.name.lower()} for {bucket.reads[mood] - before} reads)")
