"""The collector's metrics, in memory that its processes share, so that any of them can answer for all."""

import mmap
from collections.abc import Iterator

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from kestrel.collect.hits import Outcome

REJECTED, WAITING, STOPPED = range(len(Outcome), len(Outcome) + 3)
"""Columns, after one for each outcome."""
_COLUMNS = STOPPED + 1


class Figures(Collector):
    def __init__(self, workers: int) -> None:
        self._cells = memoryview(mmap.mmap(-1, 8 * _COLUMNS * workers)).cast("q")

    def row(self, worker: int) -> memoryview:
        """Only that worker writes it."""
        return self._cells[worker * _COLUMNS : (worker + 1) * _COLUMNS]

    def _total(self, column: int) -> int:
        return sum(self._cells[column::_COLUMNS])

    def collect(self) -> Iterator[Metric]:
        hits = CounterMetricFamily("kestrel_collect_hits", "Requests for links, by outcome.", labels=["outcome"])
        for outcome in Outcome:
            hits.add_metric([outcome.name.lower()], self._total(outcome))
        yield hits
        yield CounterMetricFamily("kestrel_collect_rejected", "Events rejected by the cluster.", self._total(REJECTED))
        yield GaugeMetricFamily("kestrel_collect_waiting", "Queued events not yet delivered.", self._total(WAITING))
        yield GaugeMetricFamily("kestrel_collect_stopped", "Senders that have given up.", self._total(STOPPED))

    def text(self) -> bytes:
        return generate_latest(self)
