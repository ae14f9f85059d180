"""Requests with pending events are answered together, and each gets what it would have alone."""

import json
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from kestrel.ingest.answers import Context, RequestGroup
from kestrel.ingest.receipts import Receipts
from kestrel.ingest.rejections import Rejections
from kestrel.partition.submit import Outcome, Result
from kestrel.settings import Settings

REQUESTS, LOGS = 40, 3


class Exchange:
    head = SimpleNamespace(request=SimpleNamespace(flag=lambda name: False, headers={}))


def answer(counts: list[int], batch_of: np.ndarray, codes: np.ndarray, issue) -> list[tuple[int, dict]]:
    """Batch n goes to log n % LOGS, and ends at position 100 + n. Answers are taken after each result."""
    exchanges, answers = [Exchange() for _ in counts], {}
    ordinals = {int(n): np.flatnonzero(batch_of == n).astype(np.uint32) for n in np.unique(batch_of)}
    chunks = [SimpleNamespace(partition=n % LOGS, size=1, ordinals=own, number=n) for n, own in ordinals.items()]
    group = RequestGroup(Context(Settings(), issue, Rejections(Path("/nonexistent"))), exchanges, counts, {}, chunks)
    for batch in list(group.unsettled):
        group.settle(batch, Result("done", codes[batch.chunk.ordinals].tobytes(), 100 + batch.chunk.number), "queue")
        saved, bodies, late, others = group.take_answers()
        taken = [(each, 200, body) for each, body in zip(saved, bodies, strict=True)]
        for each, status, body in *taken, *((each, own.status, own.body) for each, own in (*late.items(), *others)):
            assert each not in answers
            answers[each] = status, json.loads(body)
    return [answers[each] for each in exchanges]


@pytest.mark.parametrize("seed", range(6))
def test_each_receipt_names_just_the_entries_with_that_requests_pending_events(seed):
    random = np.random.default_rng(seed)
    counts, pending = random.integers(1, 6, REQUESTS).tolist(), [0.1, 0.5, 0.97][seed % 3]
    batch_of = random.integers(0, 2 * LOGS, sum(counts))
    kinds = np.array([Outcome.SAVED, Outcome.PENDING, Outcome.REFUSED], np.uint8)
    codes = random.choice(kinds, sum(counts), p=[0.98 - pending, pending, 0.02])
    answers = answer(counts, batch_of, codes, lambda time, positions: str(sorted(positions.items())))
    cuts = np.cumsum(counts)[:-1]
    for (status, body), own, batches in zip(answers, np.split(codes, cuts), np.split(batch_of, cuts), strict=True):
        saved, late, refused = (np.flatnonzero(own == kind).tolist() for kind in kinds)
        ends = [[100 + n for n in batches[late].tolist() if n % LOGS == log] for log in range(LOGS)]
        named = [((log, 0), (min(each), max(each))) for log, each in enumerate(ends) if each]
        assert (body["saved"], body["pending"], body["refused"]) == (len(saved), late, refused)
        assert (status, body["receipt"]) == (429 if refused else 202 if late else 200, str(named) if late else None)


def test_a_turn_of_a_backlog_signs_one_receipt():
    issue, events = Mock(return_value="receipt"), np.arange(REQUESTS * LOGS)
    answers = answer([LOGS] * REQUESTS, events % LOGS, np.full(len(events), Outcome.PENDING, np.uint8), issue)
    assert issue.call_count == 1 and {status for status, _ in answers} == {202}


def test_an_older_receipt_spans_all_runs_of_a_log():
    receipts = Receipts("s" * 32, None, "ours", tuple)
    questions = receipts._read(receipts.issue(0, {(0, 1): (7, 7), (1, 1): (3, 3), (0, 2): (9, 12)}))
    assert [(each.partition, each.first, each.position) for each in questions] == [(0, 7, 12), (1, 3, 3)]
