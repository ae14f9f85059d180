"""Adds backup and restore to a node."""

from __future__ import annotations

from kestrel.backup import adoption, confirming, export, gaps, lock, lost_invoices, recorder, recovering, restoring
from kestrel.backup.host import Host


def install(node: Host) -> None:
    for part in export, adoption, gaps, lost_invoices, recorder, recovering, restoring, confirming:
        part.install(node)
    if node.api is not None:
        lock.install(node.api, node.restore_lock)
