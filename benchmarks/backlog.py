"""What three nodes save while a crowd of ad servers flushes an endless backlog, and how soon they recover.

    taskset -c 0-7 python -m benchmarks.backlog --senders 1000 --events 1000 [--tls] [--checkout ../kestrel-0.4.0]

Each sender has one request in flight, gives up after 3 s, and repeats its whole body until all of it is saved.
An event has 280 bytes. With few senders, such as 30, the result is the cluster's capacity for such bodies.
"""

import argparse
import asyncio
import os
import random
import re
import time
from collections import Counter

from benchmarks.capacity import add_cluster_flags, three_nodes
from benchmarks.senders import Account, Batch, Sender
from kestrel.bench.api import Api
from kestrel.bench.plan import Access, sleep_until
from kestrel.bench.processes import in_process, run_loop

_TIME_OUT_S, _WARM_UP_S, _SETTLE_S, _CALM_S = 3.0, 5.0, 3.0, 5.0
_CAUSES = re.compile(r'^kestrel_\w*(?:shed|refus|dropped)\w*_total\{\w+="(\w+)"\} (\S+)', re.M)


class WholeBatch(Batch):
    _body = b""

    def body(self) -> bytes:
        self._body = self._body or super().body()
        return self._body

    def take(self, status: int, reply: bytes) -> None:
        if status in (200, 202):
            self.account.saved.update(self.rows)
            self.rows, self._body = (), b""
        elif status != 429 or not (reply.startswith(b'{"saved":0,"pending":[]') or b'"title"' in reply[:100]):
            self.account.doubt(self)


async def crowd(access: Access, args: argparse.Namespace, numbers: range, start: float) -> Counter:
    """Returns the statuses of the measured time. 0 stands for no answer."""
    account, statuses, end = Account(access, advertisers=60), Counter(), start + args.seconds

    async def send(number: int) -> None:
        source, batch = f"127.1.{number // 250}.{number % 250 + 1}", None
        with Sender(account.gateways[number % 3], _TIME_OUT_S, source) as sender:
            await asyncio.sleep(random.uniform(0, start - _SETTLE_S - 1 - time.time()))
            await sender.deliver(account.batch(60))
            await sleep_until(start - _SETTLE_S + random.random())
            while time.time() < end:
                if batch is None or not batch.rows:
                    batch = WholeBatch(account, random.getrandbits(96), range(args.events), time.time())
                status = await sender.post(batch)
                statuses[status] += start <= time.time() < end
                if batch.rows:
                    await asyncio.sleep(args.backoff * random.uniform(1, 1.3))

    await asyncio.gather(*map(send, numbers))
    await sleep_until(end + _CALM_S)
    await account.check(connections=6)
    return statuses


async def send_live(access: Access, until: float) -> list[tuple[float, float]]:
    """When each of a light sender's requests was due, and how long it took to be saved."""
    account, waits = Account(access, advertisers=30), []
    with Sender(account.gateways[0], _TIME_OUT_S) as sender:
        while (due := time.time()) < until:
            await sender.deliver(account.batch(30), retry_s=0.1)
            waits.append((due, time.time() - due))
            await asyncio.sleep(0.1)
    await account.check()
    return waits


async def measure(access: Access, args: argparse.Namespace) -> None:
    start = time.time() + _WARM_UP_S + _SETTLE_S + args.tls * args.senders / 100 / args.cores
    end, lanes = start + args.seconds, len(os.sched_getaffinity(0))
    parts = (in_process(crowd, access, args, range(lane, args.senders, lanes), start) for lane in range(lanes))
    waits, *counts = await asyncio.gather(send_live(access, end + _CALM_S), *parts)
    statuses, causes = sum(counts, Counter()), Counter()
    async with Api(access) as api:
        for _ in access.gateways:
            for cause, value in _CAUSES.findall((await api.request("GET", "/metrics")).decode()):
                causes[cause] += int(float(value))
    during = sorted(took for due, took in waits if due < end and start <= due + took)
    troubled = [due + took for due, took in waits if took > 0.3]
    print(
        f"saved {statuses[200] * args.events / args.seconds:.0f} events/s, statuses {dict(statuses)},",
        f"a live sender waited {during[len(during) // 2]:.2f} s at the median and {during[-1]:.2f} s at most,",
        f"normal again after {max([end, *troubled]) - end:.1f} s, refusals {dict(+causes)}, every count right",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--senders", type=int, default=1000)
    parser.add_argument("--events", type=int, default=1000, help="in a body")
    parser.add_argument("--backoff", type=float, default=0.1, help="seconds before a body is sent again")
    parser.add_argument("--seconds", type=float, default=10)
    add_cluster_flags(parser)
    args = parser.parse_args()
    with three_nodes(args, lateness="10m") as nodes:
        run_loop(measure(Access(tuple(nodes.urls), nodes.token), args))


if __name__ == "__main__":
    main()
