"""The metrics that are read from a node's report at each scrape."""

from collections.abc import Callable, Iterator, Mapping
from itertools import chain

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric, Sample

from kestrel import levels
from kestrel.cluster.layouts import Layout
from kestrel.cluster.reports import NodeReport, PartitionReport
from kestrel.timeline.stripes import home_of, is_stripe

_NODE: dict[str, tuple[str, Callable[[NodeReport], float]]] = {
    "node_ready": ("1 while it is in step and has all its files.", lambda n: n.ready and not n.missing_files),
    "node_missing_files": ("Files that the node should hold, and lacks.", lambda n: n.missing_files),
    "node_slow": ("1 while its machine is much slower than the others.", lambda n: bool(n.slow)),
    "upgrade_unfinished": ("1 while it knows a higher level than it has reached.", lambda n: n.level < levels.NEWEST),
    "node_alarms": ("Alarms of the node, which /v1/status spells out.", lambda n: len(n.alarms)),
}
_REPLICA: dict[str, tuple[str, Callable[[PartitionReport], float]]] = {
    "replica_leading": ("1 if this replica leads its partition.", lambda p: p.leading),
    "replica_caught_up": ("1 if this replica is a voter, and up to date.", lambda p: p.caught_up),
    "replica_warm": ("1 if this replica keeps the fast path's counts.", lambda p: p.warm),
    "replica_term": ("The partition's term, which rises with each takeover.", lambda p: p.term),
    "replica_alarms": ("Alarms of the replica, which /v1/status spells out.", lambda p: len(p.alarms)),
}
_LEADER: dict[str, tuple[str, Callable[[PartitionReport], float]]] = {
    "partition_events_per_second": ("Events written lately.", lambda p: p.events_per_s),
    "partition_freshness_seconds": ("The age of the newest log time that answers reflect.", lambda p: p.lag_ms / 1000),
    "partition_closing_lag_seconds": (
        "How long the oldest closed window has waited to become exact.",
        lambda p: p.closing_lag_ms / 1000,
    ),
    "partition_pending_events": ("Late events that are durable but not yet counted.", lambda p: p.pending_events),
    "partition_unarchived_bytes": ("Log that the slow path has yet to read.", lambda p: p.unarchived_bytes),
    "partition_missing_copies": ("Copies of files that are still to be made.", lambda p: p.shortfall.missing),
    "partition_unreadable_files": (
        "Files of which no answering node has a copy.",
        lambda p: p.shortfall.lost + p.shortfall.cut_off,
    ),
    "partition_file_bytes": ("One copy of the archives and result blocks.", lambda p: p.file_bytes),
    "partition_bucket_bytes": ("Of those, the bytes that the bucket holds.", lambda p: p.offload.object_bytes),
    "partition_upload_waiting_bytes": (
        "Old files that have yet to go to the bucket.",
        lambda p: p.offload.waiting_bytes,
    ),
    "partition_upload_lag_seconds": ("How long the first of them has waited.", lambda p: p.offload.waited_ms / 1000),
    "partition_epoch": ("The newest epoch in force.", lambda p: p.epoch),
}


def reading(name: str, meaning: str, value: float) -> Metric:
    family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    return family(f"kestrel_{name}", meaning, float(value))


def from_report(report: NodeReport, layouts: Mapping[int, Layout]) -> Iterator[Metric]:
    for name, (meaning, read_node) in _NODE.items():
        yield reading(name, meaning, read_node(report))
    led = [each for each in report.partitions if each.leading]
    for table, replicas in (_REPLICA, report.partitions), (_LEADER, led):
        for name, (meaning, read) in table.items():
            family = GaugeMetricFamily(f"kestrel_{name}", meaning)
            family.samples = [Sample(family.name, _labels(each.partition), float(read(each))) for each in replicas]
            yield family
    logs = GaugeMetricFamily("kestrel_partition_logs", "How many logs take its impressions.", labels=["partition"])
    needed = GaugeMetricFamily("kestrel_partition_needs_stripe", "1 for each stripe that takes or holds its events.")
    for home in (each.partition for each in led if not is_stripe(each.partition)):
        layout = layouts.get(home, Layout())
        logs.add_metric([str(home)], len(layout.stripes) or 1)
        needed.samples += [Sample(needed.name, _labels(log), 1.0) for log in chain(*layout.retiring, layout.stripes)]
    yield logs
    yield needed


def _labels(log: int) -> dict[str, str]:
    return {"partition": str(home_of(log)), "stripe": str(log)} if is_stripe(log) else {"partition": str(log)}
