"""What a node's disk and network have to say in `/metrics`."""

from __future__ import annotations

from kestrel.cluster import holds
from kestrel.gateway.host import Host
from kestrel.storage.bucket import TRAFFIC


def readings(node: Host) -> list[tuple[str, str, float]]:
    """(name, meaning, value). Names that end in `_total` only rise."""
    wal, files, peers = node.wal, node.files, node.network.counters
    expires = node.certificates.expires if node.certificates else 0
    is_held = bool(node.restore_lock.probation or holds.known(node.view))
    return [
        ("takeovers", "How often its replicas have replaced a silent leader.", node.replication.takeovers),
        ("certificate_expiry_timestamp_seconds", "When its certificate or authority ends. 0 without TLS.", expires),
        ("invoices_held", "1 while a restore or a loss awaits `kestrel cluster confirm`.", is_held),
        ("log_bytes", "The size of the log's files.", wal.size),
        ("log_unsynced_bytes", "Log that is so far only in memory.", wal.unsynced_bytes),
        ("log_sync_seconds", "The recent mean time of a group commit.", wal.sync_seconds),
        ("log_syncs_total", "Group commits.", wal.syncs),
        ("log_found_damaged", "1 if the log was damaged when the node started.", wal.found_damage),
        ("disk_full", "1 while the node refuses events for lack of space.", wal.full),
        ("files_damaged_total", "Local copies that failed their checksum.", files.holdings.damaged),
        ("files_repaired_total", "Missing or damaged copies fetched again.", files.holdings.repaired),
        ("files_deleted_total", "Local copies that were no longer needed.", files.collector.deleted),
        ("files_scrubbed_bytes_total", "Bytes that the scrub has reread.", files.holdings.scrubbed_bytes),
        ("files_received_bytes_total", "Bytes of files fetched from other nodes.", files.transfers.bytes_received),
        ("bucket_requests_total", "Requests to the bucket, by the node and its workers.", TRAFFIC.requests),
        ("bucket_read_bytes_total", "Bytes that they read from it.", TRAFFIC.bytes_read),
        ("bucket_failures_total", "Uploads, lists and other requests that failed despite retries.", TRAFFIC.failures),
        ("peer_connections", "Open connections with other nodes.", peers.connections),
        ("peer_connections_opened_total", "Connections made with other nodes.", peers.connections_opened),
        ("peer_messages_sent_total", "Frames sent to other nodes.", peers.messages_sent),
        ("peer_messages_received_total", "Frames received from other nodes.", peers.messages_received),
        ("peer_messages_dropped_total", "Messages not sent, as the peer was down or behind.", peers.messages_dropped),
        ("peer_sent_bytes_total", "Bytes sent to other nodes.", peers.bytes_sent),
        ("peer_received_bytes_total", "Bytes received from other nodes.", peers.bytes_received),
        ("peer_malformed_total", "Connections dropped for breaking the protocol.", peers.malformed),
    ]
