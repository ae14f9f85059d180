"""What three nodes save while a crowd of ad servers flushes an endless backlog, and how soon they recover.

    taskset -c 0-7 python -m benchmarks.backlog --cores 1 --events 1000 [--tls] [--checkout ../kestrel-0.4.0]

The capacity for such bodies is the most that was saved in any run: with a few senders, with three times as many, or
with the crowd. Each gets a new cluster, since archiving makes a cluster's first seconds unlike its later ones.

Each sender has one request in flight, gives up after 3 s, and repeats
its whole body until all of it is saved. An event has 320 bytes, so --events 1 to 50000 covers every size of body.
"""

import argparse
import asyncio
import os
import random
import re
import time
from collections import Counter

from benchmarks.capacity import add_cluster_flags, three_nodes
from benchmarks.senders import Account, Batch, Sender, address_of
from kestrel.bench.api import Api
from kestrel.bench.plan import Access, sleep_until
from kestrel.bench.processes import in_process, run_loop
from kestrel.bench.tls import client_context

_TIME_OUT_S, _WARM_UP_S, _SETTLE_S, _CALM_S = 3.0, 4.0, 3.0, 5.0
_FEW_EVENTS, _CROWDS_EVENTS, _MOST_SENDERS = 30_000, 1_500_000, 3000
"""The events are those in flight, for each of the nodes' cores."""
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

    if args.tls:
        client_context().set_ecdh_curve("X25519")  # As most clients do, whatever this system prefers.

    async def send(number: int) -> None:
        batch = None
        with Sender(account.gateways[number % 3], _TIME_OUT_S, address_of(number)) as sender:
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
    await account.check(connections=2)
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


async def measure(access: Access, args: argparse.Namespace, senders: int) -> tuple[float, float]:
    """Returns the events that were saved in a second, and those that were sent."""
    start = time.time() + _WARM_UP_S + _SETTLE_S + args.tls * senders / 200 / args.cores
    end, lanes = start + args.seconds, len(os.sched_getaffinity(0))
    parts = (in_process(crowd, access, args, range(lane, senders, lanes), start) for lane in range(lanes))
    waits, *counts = await asyncio.gather(send_live(access, end + _CALM_S), *parts)
    statuses, causes = sum(counts, Counter()), Counter()
    async with Api(access) as api:
        for _ in access.gateways:
            for cause, value in _CAUSES.findall((await api.request("GET", "/metrics")).decode()):
                causes[cause] += int(float(value))
    during = sorted(took for due, took in waits if due < end and start <= due + took)
    troubled = [due + took for due, took in waits if took > 0.3]
    saved, sent = (count * args.events / args.seconds for count in (statuses[200], statuses.total()))
    print(
        f"{senders} senders saved {saved:.0f} events/s, statuses {dict(+statuses)},",
        f"a live sender waited {during[len(during) // 2]:.2f} s at the median and {during[-1]:.2f} s at most,",
        f"normal again after {max([end, *troubled]) - end:.1f} s, refusals {dict(+causes)}, every count right",
    )
    return saved, sent


def run(args: argparse.Namespace, senders: int) -> tuple[float, float]:
    cores = os.sched_getaffinity(0)
    try:
        with three_nodes(args, lateness="10m") as nodes:
            return run_loop(measure(Access(tuple(nodes.urls), nodes.token), args, senders))
    finally:
        os.sched_setaffinity(0, cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--events", type=int, default=1000, help="in a body")
    parser.add_argument("--few", type=int, help="senders that find the capacity (default: by the size of a body)")
    parser.add_argument("--capacity", type=int, help="in events a second, if it is known already")
    parser.add_argument("--senders", type=int, help="in the crowd (default: by the size of a body)")
    parser.add_argument("--backoff", type=float, default=0.1, help="seconds before a body is sent again")
    parser.add_argument("--seconds", type=float, default=15, help="for which each load is measured")
    add_cluster_flags(parser)
    args = parser.parse_args()
    few = args.few or min(max(3, _FEW_EVENTS * args.cores // args.events), _MOST_SENDERS // 5)
    capacity = args.capacity or max(run(args, senders)[0] for senders in (few, 3 * few))
    saved, sent = run(args, args.senders or min(_CROWDS_EVENTS * args.cores // args.events, _MOST_SENDERS))
    capacity = max(capacity, saved)
    print(f"the crowd sent {sent / capacity:.1f} times the capacity, and {saved / capacity:.0%} of it was saved")


if __name__ == "__main__":
    main()
