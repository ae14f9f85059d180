"""What a run found, and the files that carry it between machines and between runs."""

import zlib
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from kestrel.bench.history import History
from kestrel.bench.ledger import Ledger, PackedLedger
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Plan
from kestrel.errors import Damaged, Invalid

_MAGIC = b"kestrel-bench 1\n"
_CELLS_IN_FILE = 6000
"""At 41 bytes a cell, this keeps a shard's ledgers to 250 KB."""

T = TypeVar("T")


class Result(Struct):
    plan: Plan
    shard: int
    shards: int
    processes: int
    measures: Measures
    ledgers: list[PackedLedger]


class Seeded(Struct):
    """Kept in a cluster's folder, so that later runs can use and check its history."""

    history: History
    ledgers: list[PackedLedger]


def write_file(path: Path, content: Result | Seeded) -> None:
    """zlib's own checksum covers the content."""
    partial = path.with_name(path.name + ".partial")
    partial.write_bytes(_MAGIC + zlib.compress(msgspec.msgpack.encode(content), 1))
    partial.replace(path)


def read_file(path: Path, kind: type[T]) -> T:
    data = path.read_bytes()
    if not data.startswith(_MAGIC):
        raise Invalid(f"{path} was not written by this version of kestrel bench")
    try:
        return msgspec.msgpack.decode(zlib.decompress(data[len(_MAGIC) :]), type=kind)
    except (zlib.error, msgspec.DecodeError) as error:
        raise Damaged(f"{path} is damaged: {error}") from None


def pack_small(ledgers: list[Ledger]) -> list[PackedLedger]:
    groups = max(1, _CELLS_IN_FILE // sum(ledger.span.slots for ledger in ledgers))
    return [PackedLedger.of(ledger.condensed(min(groups, ledger.groups))) for ledger in ledgers]


def merge(results: list[Result]) -> tuple[Measures, list[Ledger]]:
    first = results[0]
    if any((each.plan, each.shards, each.processes) != (first.plan, first.shards, first.processes) for each in results):
        raise Invalid("these results are of different runs: give every shard the same flags, but for --shard")
    found = sorted(each.shard for each in results)
    if found != list(range(first.shards)):
        raise Invalid(f"every count can be checked only with each of the shards 0 to {first.shards - 1} once: {found}")
    if any(
        [(p.span, p.groups) for p in each.ledgers] != [(p.span, p.groups) for p in first.ledgers] for each in results
    ):
        raise Invalid("these results have different histories: give every shard the same --history flags")
    measures = Measures()
    ledgers = [Ledger.blank(packed.span, packed.groups) for packed in first.ledgers]
    for result in results:
        measures.merge(result.measures)
        for ledger, packed in zip(ledgers, result.ledgers, strict=True):
            ledger.merge(packed.unpack())
    return measures, ledgers
