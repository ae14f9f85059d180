"""The metrics that code counts as things happen. `gateway/gauges.py` adds those read from a node's report.

No label names an advertiser, a campaign or a token: /metrics is public, and their number has no bound.
"""

import random
from typing import NamedTuple

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector, disable_created_metrics

disable_created_metrics()  # type: ignore[no-untyped-call]
REGISTRY = CollectorRegistry()
ProcessCollector(registry=REGISTRY)

_QUICK = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 3, 10)


def counter(name: str, meaning: str, *labels: str) -> Counter:
    return Counter(f"kestrel_{name}", meaning, labels, registry=REGISTRY)


def histogram(name: str, meaning: str, *labels: str) -> Histogram:
    return Histogram(f"kestrel_{name}", meaning, labels, registry=REGISTRY, buckets=_QUICK)


def by_label(counter: Counter) -> dict[str, int]:
    samples = (sample for family in counter.collect() for sample in family.samples)
    return {label: int(sample.value) for sample in samples if sample.value for label in sample.labels.values()}


EVENTS = counter("ingest_events", "Events answered, by outcome.", "outcome")
REJECTIONS = counter("ingest_rejections", "Events rejected, by kind of reason.", "reason")
REFUSALS = counter("ingest_refusals", "Events refused, by cause.", "cause")
SHED_REQUESTS = counter("ingest_shed_requests", "Requests refused whole, before their events were read.", "cause")
FAILED_REQUESTS = counter("ingest_failed_requests", "Requests that could not be taken at all, by status.", "status")
ACKNOWLEDGE_SECONDS = histogram("ingest_acknowledge_seconds", "From a batch's first request to its last answer.")
LOOP_LAG_SECONDS = histogram("event_loop_lag_seconds", "How late a timer of the node's process fires.")


class Stages(NamedTuple):
    """Where events wait on their way to an acknowledgement, in order."""

    kernel: Histogram
    """In sockets and the fair queue, beyond the linger."""
    gateway: Histogram
    """For a leader, or for its answers to earlier batches."""
    network: Histogram
    """On the way to the leader and back, with the waits for both loops."""
    leader: Histogram
    """For the other gateways' batches, and for custom rules."""
    commit: Histogram
    """For a follower and the syncs."""
    fold: Histogram


_WAIT_SECONDS = histogram("ingest_wait_seconds", "Where a sample of batches of events waited.", "stage")
WAITS = Stages(*map(_WAIT_SECONDS.labels, Stages._fields))


def is_sampled() -> bool:
    """Whether to time this batch. Timing all of them would cost a twentieth of a turn."""
    return random.random() < 1 / 8


PROBLEMS = counter("http_problems", "Requests answered with a problem, by status.", "status")
PROBLEMS.labels(500)  # So that the first one shows as a rise.
DROPPED_CONNECTIONS = counter("http_dropped_connections", "Connections that the gateway ended, by cause.", "cause")
HANDLER_SECONDS = histogram("http_handler_seconds", "Time to the start of an answer, ingest apart.", "route")

STALE_ANSWERS = counter("stale_answers", "Answers and stream messages that were marked stale.")
REFUSED_READS = counter("refused_reads", "Reads refused because their advertiser used most of a saturated process.")
PATH_DIFFERENCES = counter("path_differences", "Closings whose exact counts differed from the last provisional ones.")
SPOT_CHECKS = counter("spot_checks", "Background comparisons of exact counts with a plain recount.", "outcome")
SPOT_CHECKS.labels("different")
REPLAY_BUDGET = Gauge(
    "kestrel_background_budget_bytes_per_second", "What replay and compaction may read and send.", registry=REGISTRY
)
