"""Rates, frozen invoices, and the adjustments that keep the sum of all bills equal to the exact counts."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from kestrel.node.node import Node


def install(node: Node) -> None:
    # Imported here, so that `money` can be used without loading a node's code.
    from kestrel.billing import clerk, endpoints, filing

    clerk.install(node)
    node.spawn(filing.run(node))
    if node.api is not None:
        endpoints.install(node, node.api)
