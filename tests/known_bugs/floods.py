"""Overload in the small: the nodes share one core, and three other processes flood them for some seconds.

Tests judge by probes of their own, so a flood that falls behind can only hide a bug.
"""

import asyncio
import contextlib
import itertools
import json
import pickle
import resource
import secrets
import ssl
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import uvloop

from tests.cluster import event
from tests.cores import confine, set_one_aside
from tests.gateway.harness import request

NO_ANSWER = 0
PROCESSES = 3
_UNIQUE = b"@" * 12


class Outcome(NamedTuple):
    status: int
    seconds: float


class Gateways:
    """Raw requests to a cluster's gateways in turn. `ca` is the file of the authority, under TLS."""

    def __init__(self, ports, ca=None, source=None):
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.ports, self.ca, self._source = ports, ca, source and (source, 0)
        self._turns, self._tls = itertools.cycle(ports), ca and ssl.create_default_context(cafile=ca)

    async def ask(self, data, timeout, hold=0.0):
        """On a new connection, which ends `hold` seconds after a status line with 200."""
        began, writer = time.monotonic(), None
        try:
            async with asyncio.timeout(timeout):
                reader, writer = await asyncio.open_connection(
                    "127.0.0.1", next(self._turns), ssl=self._tls, local_addr=self._source
                )
                writer.write(data.replace(_UNIQUE, secrets.token_hex(6).encode()))
                outcome = Outcome(int((await reader.readexactly(12))[-3:]), time.monotonic() - began)
            await asyncio.sleep(hold if outcome.status == 200 else 0)
            return outcome
        except (OSError, EOFError):
            return Outcome(NO_ANSWER, time.monotonic() - began)
        finally:
            if writer:
                writer.transport.abort()

    async def probe(self, data, seconds, resend=False):
        """Five requests a second, each of which has 3 s. With `resend`, one that is refused goes again after 1 s."""

        async def ask(delay):
            await asyncio.sleep(delay)
            deadline = time.monotonic() + 3
            while (outcome := await self.ask(data, deadline - time.monotonic())).status == 429 and resend:
                await asyncio.sleep(1)
            return outcome

        return await asyncio.gather(*(ask(number / 5) for number in range(5 * seconds)))


def on_one_core(cluster, ca=None, rivals=()):
    """Confines the nodes, and any other processes that are to compete with them. Returns the gateways."""
    core = set_one_aside()
    for pid in *(node["pid"] for node in cluster.nodes), *(each.pid for each in rivals):
        confine(pid, {core})
    return Gateways([cluster.port + 10 * node for node in range(len(cluster.nodes))], ca)


def post_events(cluster, count):
    """A request under a token of its own, whose ids are new each time that it is asked."""
    body = "\n".join(json.dumps(event(f"{_UNIQUE.decode()}-{n}", f"a{n % 50}")) for n in range(count))
    return request("POST", "/v1/events", body.encode(), cluster.token("ingest"), Content_Type="application/x-ndjson")


async def unserved(gateways, data, seconds):
    """How many of a light sender's requests are not saved within 3 s."""
    return sum(status != 200 for status, _ in await gateways.probe(data, seconds, resend=True))


class Flood(NamedTuple):
    """Each client repeats a request until it is neither refused nor timed out, and then takes the next that is due."""

    requests: list[bytes]
    clients: int
    phases: list[tuple[int, int]]
    """Seconds, and how many requests come due in each. Those that find no client within 2 s are dropped."""
    timeout: float = 2
    retry_after: float = 0.01
    hold: float = 0

    @contextlib.contextmanager
    def at(self, gateways):
        command, root = [sys.executable, "-m", __name__], Path(__file__).parents[2]
        with contextlib.ExitStack() as cleanup:
            processes = []
            for _ in range(PROCESSES):
                process = subprocess.Popen(command, cwd=root, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                processes.append(cleanup.enter_context(process))
                cleanup.callback(process.kill)
                process.stdin.write(pickle.dumps((tuple(self), gateways.ports, gateways.ca)))
                process.stdin.close()
            for process in processes:
                assert process.stdout.readline() == b"begun\n"
            yield
            assert all(process.poll() in (None, 0) for process in processes)

    async def run(self, gateways):
        """One process's share."""
        due, requests = asyncio.Queue(), itertools.cycle(self.requests)

        async def client():
            while True:
                if time.monotonic() - await due.get() < 2:
                    data = next(requests)
                    while (await gateways.ask(data, self.timeout, self.hold)).status in (NO_ANSWER, 429, 503):
                        await asyncio.sleep(self.retry_after)

        async with asyncio.TaskGroup() as tasks:
            clients = [tasks.create_task(client()) for _ in range(self.clients // PROCESSES)]
            print("begun", flush=True)
            moment = time.monotonic()
            for seconds, rate in self.phases:
                for _ in range(20 * seconds):
                    for _ in range(rate // 20 // PROCESSES):
                        due.put_nowait(moment)
                    await asyncio.sleep((moment := moment + 0.05) - time.monotonic())
            for task in clients:
                task.cancel()


if __name__ == "__main__":
    fields, *address = pickle.load(sys.stdin.buffer)
    uvloop.run(Flood(*fields).run(Gateways(*address)))
