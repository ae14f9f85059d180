"""Which copies of archives move from fuller disks to emptier ones. See `journal/even-disks.md`.

Partitions offer files, and the coordinator chooses for all of them, so that they don't all pick the emptiest disk.
"""

import math
import time
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from kestrel.cluster.config import Role
from kestrel.cluster.records import Member
from kestrel.control.coordinator import Coordinator
from kestrel.control.messages import AskMoves, Moves
from kestrel.files.placement import Move, Offer

TOLERANCE = 0.15
"""A disk is crowded once it is fuller than the mean by this share of the mean's used space, or of its free space."""
RECENT_FROM, PRESSING_FROM = 0.25, 0.5
"""A crowded disk also gives up recent archives once it is as full as the first, and hurries from the second on."""
SURVEY_EVERY_S = 1.0
REPORTED_AFTER_S = 150.0
"""Until then a move counts as made. A copy is deleted over a minute after it has moved."""


class Disk(NamedTuple):
    member: Member
    used_bytes: int
    total_bytes: int
    takes_files: bool = True


class Leveller:
    """Pure: the caller supplies the time."""

    def __init__(self) -> None:
        self.surveyed_at = -math.inf
        self._disks: dict[str, Disk] = {}
        self._mean = self._margin = 0.0
        self._moves: deque[tuple[float, str, str, int]] = deque()
        self._gained = Counter[str]()
        """By machine, since its nodes usually share a disk."""

    def survey(self, disks: Iterable[Disk], now: float) -> None:
        """Takes those of all running nodes that hold files."""
        self._disks, self.surveyed_at = {disk.member.name: disk for disk in disks if disk.total_bytes}, now
        total = sum(disk.total_bytes for disk in self._disks.values())
        self._mean = sum(disk.used_bytes for disk in self._disks.values()) / max(1, total)
        self._margin = TOLERANCE * min(self._mean, 1 - self._mean)
        while self._moves and self._moves[0][0] < now - REPORTED_AFTER_S:
            _, giver, taker, size = self._moves.popleft()
            self._account(taker, giver, size)

    def crowded(self, names: Iterable[str]) -> list[str]:
        """The fullest first."""
        shares = {name: self._share(self._disks[name]) for name in names if name in self._disks}
        return sorted((name for name in shares if shares[name] > self._mean + self._margin), key=lambda n: -shares[n])

    def choose(self, offers: Iterable[Offer], most: int, now: float) -> list[Move]:
        """A file moves only while all its holders run."""
        moves: list[Move] = []
        for offer in offers:
            if len(moves) < most and set(offer.holders) <= self._disks.keys() and (move := self._move(offer)):
                machines = self._disks[move.giver].member.machine, self._disks[move.taker].member.machine
                self._account(*machines, offer.size)
                self._moves.append((now, *machines, offer.size))
                moves.append(move)
        return moves

    def _move(self, offer: Offer) -> Move | None:
        holders = [self._disks[name] for name in offer.holders]
        for giver in map(self._disks.__getitem__, self.crowded(offer.holders)):
            fullness = giver.used_bytes / giver.total_bytes
            taker = min(self._takers(giver, holders), key=lambda disk: self._share(disk, offer.size), default=None)
            most = min(self._share(giver, -offer.size), self._mean + self._margin / 2)
            if taker and self._share(taker, offer.size) <= most and (fullness > RECENT_FROM or not offer.is_recent):
                return Move(offer.name, giver.member.name, taker.member.name, fullness > PRESSING_FROM)
        return None

    def _takers(self, giver: Disk, holders: Sequence[Disk]) -> list[Disk]:
        """A copy stays in its zone. If that has no other machine, it may go to a zone that has no copy."""
        machines, zones = {each.member.machine for each in holders}, {each.member.zone for each in holders}
        others = [disk for disk in self._disks.values() if disk.takes_files and disk.member.machine not in machines]
        near = [disk for disk in others if disk.member.zone == giver.member.zone]
        return near or [disk for disk in others if disk.member.zone not in zones]

    def _share(self, disk: Disk, added: int = 0) -> float:
        return (disk.used_bytes + self._gained[disk.member.machine] + added) / disk.total_bytes

    def _account(self, giver: str, taker: str, size: int) -> None:
        self._gained[giver] -= size
        self._gained[taker] += size


def answer(leveller: Leveller, coordinator: Coordinator, request: AskMoves) -> Moves:
    roster, now, disks = coordinator.roster, time.monotonic(), []
    if now > leveller.surveyed_at + SURVEY_EVERY_S:
        for name, record in roster.records.items():
            if roster.health(name) == "up" and {Role.STORE, Role.HISTORY}.intersection(record.member.roles):
                total, free = record.report.disk_total_bytes, record.report.disk_free_bytes
                disks.append(Disk(record.member, total - free, total, not record.short_of_disk))
        leveller.survey(disks, now)
    moves = leveller.choose(request.offers, request.most, now)
    takers = [member for move in moves if (member := coordinator.member(move.taker))]
    return Moves(leveller.crowded(request.holders), moves, takers)
