"""What marks cost a gateway's turn, and how long they are. Run it with each release's Python, in turn.

python benchmarks/marks.py
"""

import random
import time
from pathlib import Path
from types import SimpleNamespace

from kestrel.http.tokens import Signer
from kestrel.http.wire import Wire
from kestrel.ingest.answers import Context, RequestGroup
from kestrel.ingest.rejections import Rejections
from kestrel.partition.submit import Result
from kestrel.settings import Settings

REQUESTS, TURNS = 1000, 300
"""Of one turn at a third of 400,000 events/s, with about seven events each."""


def context_of_this_release() -> Context:
    context = Context(Settings(), str, Rejections(Path("/nonexistent")))
    if "issue_mark" not in Context._fields:
        return context
    from kestrel import marks

    signer = Signer("s" * 32, "mark")
    return context._replace(issue_mark=lambda at, places: signer.sign(marks.write("f" * 16, at, places)))


def measure(logs: int) -> tuple[float, int]:
    """CPU from the leaders' results to the bytes to write, in µs and the best of five. Also an answer's size."""
    dice, context, wire = random.Random(1), context_of_this_release(), Wire()
    counts = [1 + int(dice.expovariate(1 / 6)) for _ in range(REQUESTS)]
    chunks = [SimpleNamespace(partition=log, size=1) for log in range(logs)]
    extra = {"run": 40_000} if "run" in Result.__struct_fields__ else {}
    starts, times = [dice.randrange(10**9) for _ in chunks], []
    for attempt in range(5):
        began = time.thread_time()
        for turn in range(attempt * TURNS, (attempt + 1) * TURNS):
            group = RequestGroup(context, counts, counts, {}, chunks)
            for batch, start in zip(list(group.unsettled), starts, strict=True):
                group.settle(batch, Result("done", b"", start + 1000 * turn, 1_799_064_000_000 + turn, **extra), "")
            answers = list(map(wire.ok, group.take_answers()[1]))
        times.append((time.thread_time() - began) / TURNS * 1e6)
    return min(times), len(answers[0])


for logs in 1, 4, 8, 40:
    print("{} logs: {:.0f} µs a turn, {} bytes an answer".format(logs, *measure(logs)))
