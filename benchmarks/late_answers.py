"""What answering a turn costs a gateway when its events are late. Run it with each release's Python, in turn.

    python benchmarks/late_answers.py

It times from the leaders' results to the bytes to write. Versions agree if they print the same checksums.
"""

import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import xxhash

from kestrel.http.wire import Wire
from kestrel.ingest.answers import Context, RequestGroup
from kestrel.ingest.receipts import Receipts
from kestrel.ingest.rejections import Rejections
from kestrel.partition.submit import Result
from kestrel.settings import Settings

REQUESTS, EVENTS, TURNS = 100, 33, 100


class Exchange:
    head = SimpleNamespace(request=SimpleNamespace(flag=lambda name: False))


def measure(logs: int, share: float) -> str:
    issue = Receipts("s" * 32, Mock(), "f" * 16, tuple).issue
    context, wire = Context(Settings(), issue, Rejections(Path("/nonexistent"))), Wire()
    random, exchanges = np.random.default_rng(1), [Exchange() for _ in range(REQUESTS)]
    log_of, late = random.integers(0, logs, REQUESTS * EVENTS), random.random(REQUESTS * EVENTS) < share
    ordinals = [np.flatnonzero(log_of == log).astype(np.uint32) for log in range(logs)]
    chunks = [SimpleNamespace(partition=log, size=1, ordinals=own) for log, own in enumerate(ordinals)]
    results = [Result("done", late[own].tobytes() * int(late[own].any()), 10**9 + int(own[0]), 1) for own in ordinals]
    times = []
    for _ in range(5):
        began = time.thread_time()
        for _ in range(TURNS):
            group = RequestGroup(context, exchanges, [EVENTS] * REQUESTS, {}, chunks)
            for batch, result in zip(list(group.unsettled), results, strict=True):
                group.settle(batch, result, "")
            saved, bodies, *others = group.take_answers()
            responses = {exchange: response for some in others for exchange, response in dict(some).items()}
            list(map(wire.ok, bodies))
            list(map(wire.kept_alive, {id(each): each for each in responses.values()}.values()))
        times.append((time.thread_time() - began) / TURNS * 1e6)
    answers = dict(zip(saved, bodies, strict=True)) | {exchange: each.body for exchange, each in responses.items()}
    checksum = xxhash.xxh32(b"".join(answers[each] for each in exchanges)).hexdigest()
    return f"{logs:2} logs, {share:4.0%} late: {min(times):5.0f} µs a turn. Checksum {checksum}"


for logs in 6, 40:
    for share in 0, 0.01, 0.1, 1:
        print(measure(logs, share))
