"""Estimates what each factor of `lab.patch` gains, from the nodes' logs: `python fit.py LOG...`.

A polynomial in time takes up the machines' drift. The figures are percent, with their standard errors.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

WARMING_SPELLS, ENDING_SPELLS = 6, 3


def main() -> None:
    rates: dict[int, float] = defaultdict(float)
    factors_in: dict[int, set[str]] = {}
    for path in sys.argv[1:]:
        for line in Path(path).read_text().splitlines():
            if line.startswith("LAB "):
                spell = json.loads(line.removeprefix("LAB "))
                rates[spell["phase"]] += spell["s"].get("events", [0, 0])[1] / spell["took"]
                factors_in[spell["phase"]] = set(spell["variant"].split(",")) - {"base"}
    spells = sorted(each for each in rates if rates[each] > max(rates.values()) / 5)[WARMING_SPELLS:-ENDING_SPELLS]
    factors = sorted(set().union(*(factors_in[each] for each in spells)))
    drift = np.polynomial.legendre.legvander(np.linspace(-1, 1, len(spells)), len(spells) // 12)
    design = np.c_[[[factor in factors_in[each] for factor in factors] for each in spells], drift]
    saved = np.log([rates[each] for each in spells])
    gains = np.linalg.lstsq(design, saved, rcond=None)[0]
    variance = ((saved - design @ gains) ** 2).sum() / (len(spells) - design.shape[1])
    errors = np.sqrt(variance * np.diag(np.linalg.pinv(design.T @ design)))
    for factor, gain, error in zip(factors, gains, errors, strict=False):
        print(f"{factor:12} {100 * gain:+6.1f} +- {100 * error:.1f}")


if __name__ == "__main__":
    main()
