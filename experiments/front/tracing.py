"""Makes each node append a line of JSON to $TRACE every second, which `by_second.py` reads."""

import asyncio
import json
import os
import resource
import time
from pathlib import Path

from kestrel import resources
from kestrel.gateway.service import Front

_run = Front.run


def _totals() -> dict[str, float]:
    lines = Path("/proc/stat").read_text().splitlines()
    cores = [list(map(int, lines[core + 1].split()[1:])) for core in os.sched_getaffinity(0)]
    return {
        **{name: sum(core[at] for core in cores) for name, at in (("idle", 3), ("iowait", 4), ("stolen", 7))},
        "ran": 100 * time.thread_time(),
        "waited": 100 * resources.waited_s(),
        "kfaults": resource.getrusage(resource.RUSAGE_SELF).ru_minflt / 1000,
    }


async def _trace(front: Front) -> None:
    ingest, node, before = front._ingest, front._node, _totals()
    while True:
        second, samples = int(time.time()), []
        while (began := time.time()) < second + 1:
            await asyncio.sleep(due_s := 0.1 - began % 0.1 + 0.001)
            lag_s, queued_s = time.time() - began - due_s, ingest._admission.wait_s(time.monotonic())
            samples.append((lag_s, ingest.saving_s(), queued_s, ingest._linger.period_s, ingest.strain()))
        lags, savings, queued, turns, strains = zip(*samples, strict=True)
        totals = _totals()
        line = {name: totals[name] - before[name] for name in totals} | {
            "lag": 1000 * max(lags),
            "saving": 1000 * max(savings),
            "queued": 1000 * max(queued),
            "turn": 1000 * sum(turns) / len(turns),
            "strain": 10 * sum(strains) / len(strains),
            "unarchived": max((each.state.unarchived_bytes for each in node.partitions.values()), default=0) / 2**20,
            "level": node.overload.level,
            "senders": sum(each.sends_events for each in front.server.connections),
        }
        before = totals
        with Path(os.environ["TRACE"]).open("a") as out:
            print(json.dumps([second, node.config.name, line]), file=out)


async def _run_traced(front: Front) -> None:
    await asyncio.gather(_run(front), _trace(front))


Front.run = _run_traced
