"""Keeps a cluster closed from the start of a restore to its end, through one document in the metadata store."""

from __future__ import annotations

from typing import TYPE_CHECKING, Literal

import msgspec
from msgspec import Struct

from kestrel.errors import Conflict, Unavailable
from kestrel.gateway.api import Endpoint
from kestrel.meta import codec

if TYPE_CHECKING:
    from kestrel.node.node import Node

KEY = "restore"
CLOSED = "the cluster is being restored from a backup, and opens when `kestrel restore` ends; rerun that if it stopped"
_OPEN_PATHS = ("/v1/restore", "/v1/status", "/v1/token", "/v1/nodes/", "/v1/partitions/")

Stage = Literal["checking", "refused", "loading", "done"]


class Gate(Struct, frozen=True):
    backup: str
    stage: Stage
    format: Literal[1] = 1

    @property
    def closed(self) -> bool:
        return self.stage in ("checking", "loading")


def install(node: Node) -> None:
    def follow() -> None:
        gate = _decode(node.view.documents.get(KEY))
        node.closed = CLOSED if gate and gate.closed else ""

    def guard(endpoint: Endpoint) -> None:
        if node.closed and endpoint.path.startswith("/v1/") and not endpoint.path.startswith(_OPEN_PATHS):
            raise Unavailable(node.closed)

    follow()
    node.view.on_change(follow)
    if node.api is not None:
        node.api.guards.append(guard)


async def read(node: Node) -> tuple[Gate | None, int]:
    """Linearizable. Afterwards `node.closed` is up to date too."""
    value, revision = await node.view.read(KEY)
    return _decode(value), revision


async def write(node: Node, gate: Gate, revision: int) -> None:
    if not await node.view.write(KEY, msgspec.json.encode(gate), revision):
        raise Unavailable("another request changed the restore just now; try again")


async def require_loading(node: Node) -> None:
    gate = _decode(node.view.documents.get(KEY))
    if gate is None or gate.stage != "loading":
        gate, _ = await read(node)
    if gate is None or gate.stage != "loading":
        raise Conflict("no restore is under way on this cluster; run `kestrel restore`")


def _decode(value: bytes | None) -> Gate | None:
    return codec.parse(value, Gate, "the record of a restore") if value else None
