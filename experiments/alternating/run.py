"""Times a change inside one running cluster, finely enough to show 1%. See `journal/cheaper-messages.md`.

    OLD=../old-checkout python -m experiments.alternating.run --nodes 20 --over 6 --tls --rate 100000 --seconds 80

The flags are those of `benchmarks.homes`. A regression takes out each process's own level, and each moment's.
"""

import tempfile
from pathlib import Path

import numpy as np

from benchmarks import homes, profiles

SLOT_S = 0.2


def report(folder, kind, start, end):
    files = [np.loadtxt(path, ndmin=2) for path in folder.glob(f"{kind}-*")]
    process = np.repeat(np.arange(len(files)), [len(each) for each in files])
    slot, is_new, used_s, seconds = np.concatenate(files).T
    kept = (start < slot * SLOT_S) & (slot * SLOT_S < end) & (abs(seconds - SLOT_S) < SLOT_S / 4)
    levels = [each[kept, None] == np.unique(each[kept]) for each in (process, slot)]
    x, y = np.c_[is_new[kept], levels[0], levels[1][:, 1:]], np.log(used_s / seconds)[kept]
    fit = (inverse := np.linalg.pinv(x.T @ x)) @ x.T @ y
    error = (((y - x @ fit) ** 2).sum() / (len(y) - len(fit)) * inverse[0, 0]) ** 0.5
    print(f"{kind}: {np.exp(y).mean():.0%} busy; new code {fit[0]:+.1%}, with a standard error of {error:.1%}")


async def note_span(start, end, root, _, found):
    span.extend((start, end))
    await watch_between(start, end, root, None, found)


span, watch_between, profiles.watch_between = [], profiles.watch_between, note_span
with tempfile.TemporaryDirectory() as slots:
    profiles.environment = lambda _: {"PYTHONPATH": str(Path(__file__).parent), "SLOTS": slots}
    homes.main()
    for kind in "nodes", "serving":
        report(Path(slots), kind, *span)
