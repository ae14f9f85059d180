"""An epoch names everything that decides whether an event is billable."""

from collections.abc import Sequence
from typing import Any

from msgspec import Struct


class Rules(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    block_publishers: tuple[str, ...] = ()
    block_servers: tuple[str, ...] = ()
    block_ips: tuple[str, ...] = ()
    block_user_agents: tuple[str, ...] = ()
    max_clicks_per_user: int | None = None
    custom: dict[str, Any] = {}
    """Rules written in Python: registered name to parameters."""


class Epoch(Struct, frozen=True):
    number: int
    rules: Rules = Rules()
    definition: int = 1
    note: str = ""


Schedule = Sequence[tuple[int, Epoch]]
"""(first minute, epoch) in ascending order from minute 0. An epoch governs until the next item begins."""
