"""Everything that reads counts: answers, streams, the raw log and audits."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from kestrel.node.node import Node


def install(node: Node) -> None:
    # Imported here, so that a command can use `render` or `calendar` without loading Arrow.
    from kestrel.serving import advertisers, audit, channels, counts, polls, rawlog, source

    for area in (source, counts, polls, channels, rawlog, audit, advertisers):
        area.install(node)
