"""Chooses the history nodes for each day of a partition, by weighted rendezvous hashing.

A node's share of the days follows its free space. Adding or losing a node changes only that node's share.
Days share a bounded number of copy sets, since each set is one more way for a large failure to take all three copies.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from kestrel.cluster.records import Member
from kestrel.log.route import COPIES

COPY_SETS = 512
_PARTITION_STRIDE = 97
_SHORTLIST = 64


class Room(NamedTuple):
    member: Member
    free_bytes: int


class HomeFinder:
    def __init__(self, rooms: Sequence[Room]) -> None:
        self._members = [room.member for room in rooms]
        self._seeds = np.array([xxh3_64_intdigest(member.name.encode()) for member in self._members], np.uint64)
        # Whole powers of two, so that the choice doesn't change with every file written.
        self._weights = np.array([2.0 ** round(math.log2(max(1, room.free_bytes))) for room in rooms])

    def homes(self, partition: int, day: int) -> list[Member]:
        """Up to three nodes on different machines, in different zones where possible."""
        copy_set = (partition * _PARTITION_STRIDE + day) % COPY_SETS
        mixed = self._seeds ^ np.uint64(xxh3_64_intdigest(b"%d" % copy_set))
        for _ in range(2):
            mixed *= np.uint64(0x9E3779B97F4A7C15)
            mixed ^= mixed >> np.uint64(32)
        order = np.argsort(-np.log(((mixed >> np.uint64(12)) + 0.5) / 2**52) / self._weights)
        chosen = self._pick(order[:_SHORTLIST].tolist())
        return chosen if len(chosen) == COPIES else self._pick(order.tolist())

    def _pick(self, order: list[int]) -> list[Member]:
        chosen: list[Member] = []
        for new_zone in True, False:
            for member in map(self._members.__getitem__, order):
                if all(member.machine != had.machine and not (new_zone and member.zone == had.zone) for had in chosen):
                    chosen.append(member)
                    if len(chosen) == COPIES:
                        return chosen
        return chosen
