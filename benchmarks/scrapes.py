"""The rise in nodes' counters and histograms over a run, which says what events waited for and what was refused."""

import asyncio
import re
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from itertools import pairwise

from prometheus_client.parser import text_string_to_metric_families

from kestrel.bench.plan import sleep_until
from kestrel.bench.tls import client_context


def scrape(urls: list[str]) -> Counter[str]:
    """Summed over the nodes that answer. A key is a name and its labels, with `le` last."""
    total: Counter[str] = Counter()
    for url in urls:
        with suppress(OSError), urllib.request.urlopen(f"{url}/metrics", timeout=3, context=client_context()) as page:
            for family in text_string_to_metric_families(page.read().decode()):
                for name, labels, value, *_ in family.samples if family.type in ("counter", "histogram") else ():
                    ordered = sorted(labels.items(), key=lambda label: label[0] == "le")
                    total[name.removeprefix("kestrel_") + "".join(f" {k}={v}" for k, v in ordered)] += value
    return total


async def rise(read: Callable[[], Mapping[str, float]], start: float, end: float) -> dict[str, float]:
    await sleep_until(start)
    before = await asyncio.to_thread(read)
    await sleep_until(end)
    after = await asyncio.to_thread(read)
    return {name: value - before.get(name, 0) for name, value in after.items() if value != before.get(name, 0)}


async def rises(read: Callable[[], Mapping[str, float]], start: float, seconds: int) -> list[dict[str, float]]:
    """In each second."""
    readings = []
    for second in range(seconds + 1):
        await sleep_until(start + second)
        readings.append(read())
    return [{name: after[name] - before[name] for name in after} for before, after in pairwise(readings)]


def lines(risen: Mapping[str, float], pattern: str) -> Iterator[str]:
    """Those whose name matches."""
    histograms: defaultdict[str, dict[float, float]] = defaultdict(dict)
    for key, value in sorted(risen.items()):
        if re.search(pattern, key):
            series, is_bucket, bound = key.rpartition(" le=")
            if is_bucket:
                histograms[series][float(bound)] = value
            elif key.split()[0].endswith("_total"):
                yield f"{key}: {value:,.0f}"
    for series, buckets in histograms.items():
        count = max(buckets.values())
        mean = risen.get(series.replace("_bucket", "_sum", 1), 0) / count
        p99 = min(bound for bound, below in buckets.items() if below >= 0.99 * count)
        yield f"{series.replace('_seconds_bucket', '')}: mean {1000 * mean:.1f} ms, p99 under {1000 * p99:g} ms"
