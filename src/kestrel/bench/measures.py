"""Histograms, sums and peaks by name. Those of any number of processes merge without loss."""

import math

from msgspec import Struct

_BUCKETS_PER_E = 100
_SHORTEST_S = 1e-5
_EXAMPLES = 1000


class Histogram(Struct):
    """Durations in seconds, in buckets 1% wide. A quantile is its bucket's upper edge, so it never flatters."""

    buckets: dict[int, int] = {}
    longest: float = 0.0

    def add(self, seconds: float) -> None:
        bucket = math.ceil(math.log(max(seconds, _SHORTEST_S)) * _BUCKETS_PER_E)
        self.buckets[bucket] = self.buckets.get(bucket, 0) + 1
        self.longest = max(self.longest, seconds)

    def merge(self, other: "Histogram") -> None:
        for bucket, count in other.buckets.items():
            self.buckets[bucket] = self.buckets.get(bucket, 0) + count
        self.longest = max(self.longest, other.longest)

    @property
    def count(self) -> int:
        return sum(self.buckets.values())

    def quantile(self, share: float) -> float:
        remaining = share * self.count
        for bucket in sorted(self.buckets):
            remaining -= self.buckets[bucket]
            if remaining <= 0:
                return min(self.longest, math.exp(bucket / _BUCKETS_PER_E))
        return self.longest


class Measures(Struct):
    """A name that ends in `@N` belongs to the Nth interval of the measured time."""

    histograms: dict[str, Histogram] = {}
    sums: dict[str, float] = {}
    peaks: dict[str, float] = {}
    failures: list[str] = []
    """The reasons why the run has no score, each once; `sums["failures"]` counts them all."""

    def histogram(self, name: str) -> Histogram:
        if name not in self.histograms:
            self.histograms[name] = Histogram()
        return self.histograms[name]

    def add(self, name: str, amount: float = 1) -> None:
        self.sums[name] = self.sums.get(name, 0) + amount

    def peak(self, name: str, value: float) -> None:
        self.peaks[name] = max(self.peaks.get(name, value), value)

    def fail(self, reason: str) -> None:
        self.add("failures")
        if len(self.failures) < _EXAMPLES and reason not in self.failures:
            self.failures.append(reason)

    def merge(self, other: "Measures") -> None:
        for name, histogram in other.histograms.items():
            self.histogram(name).merge(histogram)
        for name, amount in other.sums.items():
            self.add(name, amount)
        for name, value in other.peaks.items():
            self.peak(name, value)
        self.failures = [*dict.fromkeys([*self.failures, *other.failures])][:_EXAMPLES]

    def overall(self, name: str) -> Histogram:
        """The histogram of that name, with all its intervals."""
        total = Histogram()
        for key, histogram in self.histograms.items():
            if key.partition("@")[0] == name:
                total.merge(histogram)
        return total
