"""Faults that need an operator, or go beyond the design. They may cost availability, and never honesty.

What a fault takes away is set aside, and put back by the runbook's procedure. So at the end nothing may be missing, and
every answer that was given meanwhile is judged like any other.
"""

import asyncio
import contextlib
import json
import os
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import aiohttp

from .events import POISONS
from .faults import Faults, empty_folder, flip, read_until_exact
from .findings import milliseconds
from .gateways import BROKEN
from .local import Node
from .process import Process
from .readers import Reader
from .record import DAY, MINUTE, Claim, Ordeal, now

RULE_DISASTERS = ["hang-rule", "hostile-parameters"]
DISASTERS = [
    *("disks-by-healthz", "disks-by-wait", "clock-of-leader", "clocks-ahead", "clocks-behind", "clocks-while-stopped"),
    *("lose-archive", "lose-recent-archive", "metadata-emptied", "metadata-outdated", *RULE_DISASTERS),
]
THREE_NODE_DISASTERS = [
    *("empty-and-outdated", "two-empty", "all-outdated", "restart-beside-dead", "flip-two-logs"),
    *("crash-beside-dead", "overwrite-beside-dead"),
]
ETCD_DISASTERS = ["etcd-full", "etcd-stopped"]
HOSTILE = ["18446744073709551621", "-9223372036854775809", "[" * 100 + "]" * 100, "[" * 50_000 + "]" * 50_000]
_YEAR = 365 * DAY
_WATCH_S = 14
_SERVED_S = 30


class Disasters(Faults):
    _owes_answers = False

    async def _recovered(self) -> None:
        """Windows may lack counts after their archive is back, but not once `cluster wait` has passed."""
        await super()._recovered()
        if self._owes_answers:
            self._owes_answers = False
            await self._expect_answers()

    @contextlib.asynccontextmanager
    async def _ordeal(self, **duties: Any) -> AsyncIterator[Ordeal]:
        """Meanwhile an operator keeps asking for the status, and whether it is safe to go on."""
        ordeal = Ordeal(self._fault.what, now(), **duties)
        self._record.ordeals.append(ordeal)
        asking = [self._ask_status(ordeal), *([self._ask_wait(ordeal)] if ordeal.unsafe else [])]
        tasks = [asyncio.create_task(each) for each in asking]
        try:
            yield ordeal
        finally:
            ordeal.ended = now()
            for task in tasks:
                task.cancel()

    async def _ask_status(self, ordeal: Ordeal) -> None:
        while True:
            reply = await self._gateways.request("GET", "/v1/status", seconds=5)
            if reply.status == 200:
                healthy, problems = reply.json()["state"] == "healthy", json.dumps(reply.json()["problems"])
                ordeal.claims.append(Claim("status", reply.sent, reply.done, healthy, problems))
            await asyncio.sleep(0.5)

    async def _ask_wait(self, ordeal: Ordeal) -> None:
        while True:
            sent = now()
            passed = await self._cluster.attempt("cluster", "wait", "--timeout", "9s")
            ordeal.claims.append(Claim("cluster wait", sent, now(), passed))

    async def _expect(self, seconds: float, what: str, work: Callable[[Reader, int], Awaitable[object]]) -> None:
        """Every advertiser must get an answer of some kind in that time."""
        reader = Reader(self._record, self._gateways, f"probe {now()}")
        tasks = [asyncio.ensure_future(work(reader, n)) for n in range(len(self._record.advertisers))]
        _, waiting = await asyncio.wait(tasks, timeout=seconds)
        for task in waiting:
            task.cancel()
        if waiting:
            text = f"{len(waiting)} advertisers had no {what} within {seconds:.0f} s, in {self._fault.what}"
            self._record.troubles.append(("live counting", text))

    async def _expect_answers(self) -> None:
        start = int(now()) // MINUTE * MINUTE
        await self._expect(_SERVED_S, "fresh answer", lambda reader, n: reader.insist(n, start, start + MINUTE))

    async def _expect_closing(self) -> None:
        end = (int(now()) // MINUTE + 1) * MINUTE

        async def closed(_: Reader, n: int) -> None:
            await read_until_exact(Reader(self._record, self._gateways, f"closing {end}"), n, end)

        await self._expect((end + self._record.settings.lateness_ms - now()) / 1000 + _SERVED_S, "closing", closed)

    @contextlib.asynccontextmanager
    async def _stopped(self, processes: Sequence[Process]) -> AsyncIterator[None]:
        """As by a power cut."""
        await self._lose_power(processes)
        yield
        for each in processes:
            each.start()

    async def _files(self) -> dict[str, dict[str, Any]]:
        while (reply := await self._gateways.request("GET", "/v1/files")).status != 200:
            await asyncio.sleep(0.3)
        return {each["name"]: each for each in reply.json()["files"]}

    # Disks

    async def disks_by_healthz(self) -> None:
        async def gate(node: Node) -> None:
            while (await self._gateways.request("GET", "/healthz", url=node.url, seconds=2)).status != 200:
                await asyncio.sleep(0.02)

        await self._replace_disks("healthz", gate)

    async def disks_by_wait(self) -> None:
        await self._replace_disks("cluster wait", lambda _: self._cluster.command("cluster", "wait"))

    async def _replace_disks(self, source: str, gate: Callable[[Node], Awaitable[None]]) -> None:
        """Each node in turn, as soon as the gate allows. It must then have each archive that it had and still holds."""
        before = await self._files()
        passed: list[tuple[Node, Claim, set[str]]] = []
        async with self._ordeal(live=True) as ordeal:
            for node in self._nodes(len(self._cluster.nodes)):
                async with self._stopped([node]):
                    await asyncio.to_thread(empty_folder, node.folder)
                sent = now()
                await gate(node)
                found = {f"{path.parent.name}/{path.name}" for path in node.folder.glob("files/*/*.parquet")}
                passed.append((node, Claim(source, sent, now(), True), found))
                ordeal.claims.append(passed[-1][1])
        after = await self._files()
        for node, claim, found in passed:
            kept = before.keys() & after.keys()
            held = {name for name in kept if all(node.name in each[name]["holders"] for each in (before, after))}
            claim.lacking = sorted(held - found)

    async def empty_and_outdated(self) -> None:
        down, outdated, empty = self._nodes(3)
        await self._lose_disks([down], [outdated], [empty])

    async def two_empty(self) -> None:
        down, *empty = self._nodes(3)
        await self._lose_disks([down], [], empty)

    async def all_outdated(self) -> None:
        await self._lose_disks([], self._nodes(3), [])

    async def _lose_disks(self, down: list[Node], outdated: list[Node], empty: list[Node]) -> None:
        """No disk that comes back has the last seconds' events. After a second restart the true folders return."""
        for node in outdated:
            node.send(signal.SIGSTOP)
        await asyncio.to_thread(_copy, [node.folder for node in outdated], ".old")
        for node in outdated:
            node.send(signal.SIGCONT)
        await self._recovered()
        await asyncio.gather(*(node.end() for node in down))
        await self._expect_answers()
        await asyncio.sleep(4)
        async with self._stopped(self._cluster.nodes):
            for node in outdated + empty:
                node.folder.rename(node.folder.with_suffix(".true"))
            for node in outdated:
                node.folder.with_suffix(".old").rename(node.folder)
        async with self._ordeal(unsafe=True, outage=True, cause="", notice_ms=0):
            await asyncio.sleep(_WATCH_S / 2)
            async with self._stopped(self._cluster.nodes):
                pass
            await asyncio.sleep(_WATCH_S / 2)
        async with self._stopped(outdated + empty):
            await asyncio.to_thread(_put_back, [node.folder for node in outdated + empty], ".true")

    async def restart_beside_dead(self) -> None:
        dead, *others = self._nodes(3)
        async with self._stopped([dead]), self._ordeal(unsafe=True, cause=dead.name):
            await self._expect_answers()
            for node in others:
                await node.end(signal.SIGTERM)
                node.start()
                await self._expect_answers()

    async def crash_beside_dead(self) -> None:
        dead, *others = self._nodes(3)
        async with self._stopped([dead]), self._ordeal(unsafe=True, cause=dead.name):
            await self._expect_answers()
            for nodes in others[:1], others[1:], others:
                await self._down(nodes)
                await self._expect_answers()

    async def overwrite_beside_dead(self) -> None:
        """Two nodes save events alone. One of them dies, and the other's log goes back in place, so it looks sound."""
        behind, outdated, dead = self._nodes(3)
        await behind.end()
        await self._expect_answers()
        outdated.send(signal.SIGSTOP)
        old = await asyncio.to_thread(_read_files, outdated.folder / "log")
        outdated.send(signal.SIGCONT)
        await self._expect_answers()
        await asyncio.sleep(self._draw.choice([0.2, 3]))
        async with self._stopped([dead]):
            await self._down([outdated], lambda: _overwrite(outdated.folder / "log", old))
            behind.start()
            async with self._ordeal(unsafe=True, outage=True, cause="", notice_ms=0):
                await asyncio.sleep(_WATCH_S)

    async def flip_two_logs(self) -> None:
        async with self._stopped(self._cluster.nodes):
            for node in self._nodes(2):
                await asyncio.to_thread(flip, max(node.folder.glob("log/*.wal")), self._draw, 1)

    # Clocks

    def _set_clocks(self, nodes: Sequence[Node], offset_ms: int) -> None:
        for node in nodes:
            draft = node.folder.with_suffix(".draft")
            draft.write_text(f"{offset_ms // 1000:+d}\n")
            draft.replace(node.folder.with_suffix(".clock"))

    @contextlib.asynccontextmanager
    async def _false_clocks(self, offset_ms: int = 0, monotonic: bool = False) -> AsyncIterator[None]:
        """Restarts the nodes under libfaketime. Once they have recovered from the fault, restarts them without it."""
        [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        faked = {"LD_PRELOAD": str(library), "FAKETIME_NO_CACHE": "1"}
        faked["FAKETIME_DONT_FAKE_MONOTONIC"] = str(int(not monotonic))
        if not monotonic:
            # Or else every timed wait for the interpreter lock expires at once, and threads spin.
            faked["FAKETIME_FORCE_MONOTONIC_FIX"] = "0"
            search = self._cluster.env.get("PYTHONPATH") or os.environ.get("PYTHONPATH")
            faked["PYTHONPATH"] = os.pathsep.join(filter(None, [str(Path(__file__).parent / "under_faketime"), search]))
        async with self._stopped(nodes := self._cluster.nodes):
            self._set_clocks(nodes, offset_ms)
            for node in nodes:
                node.env = node.env | faked | {"FAKETIME_TIMESTAMP_FILE": str(node.folder.with_suffix(".clock"))}
        if not offset_ms:
            await self._recovered()
            await self._find_leaders()
        yield
        self._set_clocks(nodes, 0)
        await self._recovered()
        await self._expect_answers()
        async with self._stopped(nodes):
            for node in nodes:
                node.env = self._cluster.env

    async def clock_of_leader(self) -> None:
        """Its monotonic clock jumps too, so it is restarted to put that back."""
        async with self._false_clocks(monotonic=True):
            leaders = [node for node in self._cluster.nodes if node.name in self._leaders]
            node = self._draw.choice(leaders or self._cluster.nodes)  # None is singled out when stripes are aimed at.
            self._note(node.name)
            self._set_clocks([node], DAY)
            async with self._ordeal(live=True, mendable=True):
                await asyncio.sleep(18)
            async with self._stopped([node]):
                self._set_clocks([node], 0)

    async def clocks_ahead(self) -> None:
        await self._jump(self._draw.choice([2, len(self._cluster.nodes)]), self._draw.choice([DAY, _YEAR]))

    async def clocks_behind(self) -> None:
        await self._jump(len(self._cluster.nodes), -60 * MINUTE)

    async def _jump(self, count: int, offset_ms: int) -> None:
        async with self._false_clocks():
            self._set_clocks(self._nodes(count), offset_ms)
            self._note(f"by {offset_ms // MINUTE:+} minutes")
            cause = "clocks" if count >= len(self._cluster.nodes) - 1 else None
            async with self._ordeal(outage=True, mendable=True, cause=cause):
                await asyncio.sleep(_WATCH_S)

    async def clocks_while_stopped(self) -> None:
        async with self._false_clocks(_YEAR), self._ordeal(outage=True, cause="--trust-clocks", notice_ms=15_000):
            await asyncio.sleep(20)

    # Files

    async def lose_archive(self) -> None:
        """Late events keep arriving for its minutes."""
        await self._lose_archive(self._record.spans[0], [])

    async def lose_recent_archive(self) -> None:
        """All nodes restart without it, so that fast paths must be built again."""
        await self._lose_archive((int(now()) - MINUTE, self._record.spans[-1][1]), self._cluster.nodes)
        self._owes_answers = True

    async def _lose_archive(self, span: tuple[int, int], restarted: list[Node]) -> None:
        nodes, files = self._cluster.nodes, list[dict[str, Any]]()
        while not files:
            listed = (await self._files()).values()
            files = [f for f in listed if milliseconds(f["from"]) < span[1] and span[0] < milliseconds(f["to"])]
            await asyncio.sleep(0 if files else 1)
        self._note(name := max(files, key=lambda each: each["records"])["name"])
        aside, paths = self._cluster.folder / "lost.parquet", [node.folder / "files" / name for node in nodes]
        async with self._stopped(restarted):
            holders = [path for path in paths if path.exists()]
            for path in holders:
                path.replace(aside)
        async with self._ordeal(live=True, unsafe=True, cause=name, notice_ms=30_000) as ordeal:
            await asyncio.gather(asyncio.sleep(35), *([] if restarted else [self._expect_closing()]))
            if name not in await self._files() or any(path.exists() for path in paths):
                self._note("(which was replaced or copied as it went)")
                ordeal.unsafe, ordeal.cause = False, None
        if holders:
            aside.replace(self._draw.choice(holders))

    # Rules

    async def hang_rule(self) -> None:
        reader = Reader(self._record, self._gateways, f"trapper {now()}")
        while (await reader.insist(0, start := int(now()) // MINUTE * MINUTE, start + MINUTE)).windows[0].epoch == 1:
            await asyncio.sleep(1)
        async with self._ordeal(live=True, mendable=True) as ordeal:
            for profile in POISONS:
                self._senders.poison(self._draw.randrange(len(self._record.advertisers)), profile)
                await asyncio.sleep(3)
            await self._expect_answers()
            await self.kill()
            await self._expect_closing()
        if now() < self._record.ended and not any("'trap'" in claim.text for claim in ordeal.claims):
            self._record.troubles.append(("status", f"it never named the rule in {self._fault.what}"))
        # Fast paths are built again from those events, under an epoch that has never tried the rule on them.
        note = await self._operators.order({}, None, activate=True)
        while any(each["note"] == note and each["state"] != "active" for each in await self._operators.list_epochs()):
            await asyncio.sleep(0.3)
        await self.power_cut()
        await self._expect_answers()

    async def hostile_parameters(self) -> None:
        """Each is past a documented limit. One that conflicts with an unfinished epoch is tried until that ends."""
        async with self._ordeal(live=True, mendable=True):
            for value in HOSTILE:
                rules = f'{{"custom": {{"trap": {{"ignored": {value}}}}}}}'
                body, status = f'{{"rules": {rules}, "note": "hostile"}}'.encode(), 0
                while status <= 0 or status in (409, 429, 503):
                    await asyncio.sleep(0.02)
                    headers = {"Content-Type": "application/json"}
                    status = (await self._gateways.request("POST", "/v1/epochs", data=body, headers=headers)).status
                if status not in (400, 422):
                    self._record.troubles.append(("validation", f"the parameter {value[:30]} got {status}"))
            await self._expect_answers()

    # The metadata store

    async def _call_etcd(self, path: str, body: dict[str, Any]) -> Any:
        async with aiohttp.ClientSession(raise_for_status=True) as session:
            while True:
                with contextlib.suppress(*BROKEN):
                    async with session.post(f"{self._cluster.etcd_urls[0]}/v3/{path}", json=body) as response:
                        return await response.json()
                await asyncio.sleep(0.3)

    async def etcd_full(self) -> None:
        """Under the NOSPACE alarm a leader is paused, which must pass, and then killed, which must wait."""
        member = (await self._call_etcd("maintenance/status", {}))["header"]["member_id"]
        alarm, [node] = {"memberID": member, "alarm": "NOSPACE"}, self._nodes(1)
        await self._call_etcd("maintenance/alarm", {"action": "ACTIVATE", **alarm})
        async with self._ordeal(unsafe=True, live=True, mendable=True, cause="metadata store"):
            node.send(signal.SIGSTOP)
            await asyncio.sleep(1.5)
            node.send(signal.SIGCONT)
            await asyncio.sleep(18)
        async with self._stopped([node]), self._ordeal(outage=True, mendable=True, cause="metadata store"):
            await asyncio.sleep(_WATCH_S)
            await self._call_etcd("maintenance/alarm", {"action": "DEACTIVATE", **alarm})

    async def etcd_stopped(self) -> None:
        async with (
            self._stopped(self._cluster.etcd),
            self._ordeal(unsafe=True, live=True, mendable=True, cause="metadata store"),
        ):
            await asyncio.sleep(18)

    async def metadata_emptied(self) -> None:
        await self._lose_metadata(_remove)

    async def metadata_outdated(self) -> None:
        async with self._stopped(self._cluster.etcd or self._cluster.nodes):
            await asyncio.to_thread(_copy, self._metadata(), ".old")
        await self._recovered()
        await self._lose_metadata(lambda _: _put_back(self._metadata(), ".old"))

    def _metadata(self) -> list[Path]:
        names = [f"etcd{n}" for n in range(len(self._cluster.etcd))] or ["meta.sqlite", "meta.sqlite-wal"]
        return [self._cluster.folder / name for name in names]

    async def _lose_metadata(self, harm: Callable[[list[Path]], None]) -> None:
        """A token is revoked just before, and must stay so. etcd changes under running nodes, and SQLite can't."""
        cluster, calls = self._cluster, self._record.calls
        token = (await self._gateways.insist(calls, "POST", "/v1/tokens", {"kind": "admin"})).reply
        await self._gateways.insist(calls, "DELETE", f"/v1/tokens/{token['id']}")
        await asyncio.sleep(2)
        await self._expect_revoked(token["token"], "2 s after its revocation")
        async with self._stopped(cluster.etcd or cluster.nodes):
            await asyncio.to_thread(harm, self._metadata())
            if not cluster.etcd:
                _remove([cluster.folder / "meta.sqlite-shm"])
        live = bool(cluster.etcd)
        async with self._ordeal(unsafe=True, live=live, outage=not live, cause="--recover-metadata", notice_ms=15_000):
            await asyncio.sleep(20)
            await self._expect_revoked(token["token"], "before the recovery")
        async with self._ordeal(outage=True):
            await cluster.down()
            await cluster.up("--recover-metadata")
        await self._expect_revoked(token["token"], "after the recovery")

    async def _expect_revoked(self, token: str, when: str) -> None:
        for url in self._cluster.urls:
            headers = {"Authorization": f"Bearer {token}"}
            if (await self._gateways.request("GET", "/v1/token", url=url, headers=headers, seconds=2)).status == 200:
                self._record.troubles.append(
                    ("revocations", f"{url} takes a revoked token {when}, in {self._fault.what}")
                )


def _beside(path: Path, suffix: str) -> Path:
    return path.with_name(path.name + suffix)


def _remove(paths: list[Path]) -> None:
    for path in paths:
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)


def _copy(paths: list[Path], suffix: str) -> None:
    for path in filter(Path.exists, paths):
        (shutil.copytree if path.is_dir() else shutil.copy)(path, _beside(path, suffix))


def _put_back(paths: list[Path], suffix: str) -> None:
    _remove(paths)
    for path in paths:
        if _beside(path, suffix).exists():
            _beside(path, suffix).rename(path)


def _read_files(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.iterdir() if path.is_file()}


def _overwrite(folder: Path, contents: dict[Path, bytes]) -> None:
    for path in folder.iterdir():
        if path.is_file() and path not in contents:
            path.unlink()
    for path, content in contents.items():
        path.write_bytes(content)
