"""Adds backup and restore to a node."""

from __future__ import annotations

from typing import TYPE_CHECKING

from kestrel.backup import adoption, export, gate, restoring

if TYPE_CHECKING:
    from kestrel.node.node import Node


def install(node: Node) -> None:
    for part in export, gate, adoption, restoring:
        part.install(node)
