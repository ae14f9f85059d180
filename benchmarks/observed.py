"""What one machine did in the measured time of a run, and its file."""

from collections import defaultdict
from pathlib import Path

import msgspec
import zstandard
from msgspec import Struct

from benchmarks.profiles import Clocks, Used
from kestrel.bench.measures import Measures


class Observed(Struct):
    host: str
    faults: tuple[str, ...]
    usage: Measures
    metrics: dict[str, float]
    processes: list[Used]
    seconds: list[dict[str, float]]
    """The rise of the kernel's counters in each."""
    loops: dict[str, list[Clocks]]

    @property
    def counters(self) -> defaultdict[str, float]:
        return defaultdict(float, {name: sum(second[name] for second in self.seconds) for name in self.seconds[0]})

    def write(self, path: Path) -> None:
        path.write_bytes(zstandard.compress(msgspec.msgpack.encode(self)))


def read_observed(path: Path) -> Observed:
    return msgspec.msgpack.decode(zstandard.decompress(path.read_bytes()), type=Observed)


def cpu_share(counters: dict[str, float], *names: str) -> float:
    """Of all the time of a machine's cores."""
    total = sum(seconds for name, seconds in counters.items() if name.startswith("cpu_"))
    return sum(counters[f"cpu_{name}"] for name in names) / total
