"""Who a peer says it is, and the question that a connection asks about that. The secret alone proves too little:
a restored cluster, and a copy of one, keep it.
"""

from typing import Protocol

from msgspec import Struct

from kestrel import levels


class Origin(Struct, frozen=True):
    """The node that a connection comes from, also if one of its child processes made it."""

    cluster: str = ""
    node: str = ""
    address: str = ""
    run: str = ""
    level: int = levels.OLDEST
    """The highest that it knows."""


class Admission(Protocol):
    @property
    def origin(self) -> Origin:
        """This side's."""

    async def objection(self, peer: Origin) -> str:
        """Why the peer must be refused. Empty if it belongs to this cluster."""


class Unchecked:
    """For a network outside any cluster. Nodes refuse it."""

    origin = Origin()

    async def objection(self, peer: Origin) -> str:
        return ""
