"""How soon live counting is fresh again after every ad server has lost its connection at the same moment.

    taskset -c 0-15 python -m benchmarks.reconnect --tls [--rate 400000] [--checkout ../kestrel-0.4.0]

Each sender makes a batch at a fixed rate, and has one request in flight, with all that is due. It gives up after 3 s,
and then tries the next gateway. A handshake costs a sender more than it costs a node, so give them most of the cores.
The system's OpenSSL settings choose the key exchange, unless --group names the one that the senders ask for.
"""

import argparse
import asyncio
import os
import random
import time

from benchmarks.capacity import add_cluster_flags, three_nodes
from benchmarks.senders import Account, Sender, address_of
from kestrel.bench.plan import Access, sleep_until
from kestrel.bench.processes import in_process, run_loop
from kestrel.bench.tls import client_context

_BATCH, _TIME_OUT_S, _FRESH_S = 33, 3.0, 0.5
_STEADY_S = 8.0

Waits = list[tuple[float, float]]
"""When each request's oldest event was due, and when it was saved."""


async def send_all(access: Access, args: argparse.Namespace, numbers: range, cut_at: float) -> Waits:
    account, waits = Account(access, advertisers=_BATCH), []
    if args.group:
        client_context().set_ecdh_curve(args.group)
    period_s, start = _BATCH * args.senders / args.rate, cut_at - _STEADY_S

    async def send(number: int) -> None:
        senders = [Sender(gateway, _TIME_OUT_S, address_of(number)) for gateway in account.gateways]
        await asyncio.sleep(random.uniform(0, start - 1 - time.time()))
        await senders[number % 3].deliver(account.batch(_BATCH))
        due, is_cut = start + random.uniform(0, period_s), False
        while due < cut_at + args.seconds:
            await sleep_until(due)
            if due > cut_at and not is_cut:
                senders[number % 3].close()
                is_cut = True
            count = 1 + int(max(0.0, time.time() - due) / period_s)
            batch = account.batch(_BATCH * count)
            while batch.rows:
                number += not await senders[number % 3].post(batch)
                await asyncio.sleep(random.uniform(0.05, 0.15) if batch.rows else 0)
            waits.append((due, time.time()))
            due += count * period_s
        senders[number % 3].close()

    await asyncio.gather(*map(send, numbers))
    await sleep_until(cut_at + args.seconds + 3)
    await account.check(connections=2)
    return waits


async def measure(access: Access, args: argparse.Namespace) -> None:
    lanes = len(os.sched_getaffinity(0))
    cut_at = time.time() + 4 + args.tls * args.senders / 150 / args.cores + _STEADY_S
    parts = (in_process(send_all, access, args, range(lane, args.senders, lanes), cut_at) for lane in range(lanes))
    waits = [each for part in await asyncio.gather(*parts) for each in part]
    before = sorted(saved - due for due, saved in waits if cut_at - _STEADY_S / 2 < due and saved < cut_at)
    late = [saved for due, saved in waits if saved > max(cut_at, due + _FRESH_S)]
    print(
        f"fresh again after {max(late, default=cut_at) - cut_at:.1f} s,",
        f"the longest wait {max(saved - due for due, saved in waits if saved > cut_at):.2f} s,",
        f"p99 before {before[len(before) * 99 // 100]:.2f} s, every count right",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=int, default=400_000, help="events a second")
    parser.add_argument("--senders", type=int, default=3000)
    parser.add_argument("--seconds", type=float, default=15, help="of load after the connections are lost")
    parser.add_argument("--group", help="such as X25519, which most clients begin with")
    add_cluster_flags(parser)
    args = parser.parse_args()
    with three_nodes(args, lateness="10m") as nodes:
        run_loop(measure(Access(tuple(nodes.urls), nodes.token), args))


if __name__ == "__main__":
    main()
