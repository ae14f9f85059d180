"""Today's added and summed types, as arrays. The arithmetic is that of `figures.tallies_of`, and as exact."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.billing.spend.campaigns import Numbers
from kestrel.counting.fields import sum_texts
from kestrel.counting.spaces import FINE_UNITS, LIMB_BITS, Space, SpacePart

COUNT, _BILLIONTHS, _SUM = pa.decimal256(19, 0), pa.decimal256(35, 0), pa.decimal256(35, 9)

Pairs = dict[tuple[Space, int], Numbers]
"""As in `Campaigns.pairs`: the two measures of each line."""


class TypeLines(NamedTuple):
    """One type's events, by line or by campaign."""

    valid: Numbers
    with_value: Numbers
    summed: Numbers
    """Above zero where it has a sum."""
    low: Numbers
    middle: Numbers
    high: Numbers
    fine: Numbers

    @classmethod
    def of(cls, name: str, pairs: Pairs, basic: Numbers | None, lines: int) -> "TypeLines":
        """`basic` has the valid events, if they are impressions or clicks."""

        def pair(part: SpacePart, first: int = 0) -> Numbers:
            return pairs.get((Space("", name, part), first), np.zeros((2, lines), np.int64))

        summed, (low, middle), (missing, high) = (
            pair(SpacePart.SUMMED)[0],
            pair(SpacePart.SUMMED, 2),
            pair(SpacePart.RARE),
        )
        valid = summed + pair(SpacePart.COUNTED)[0] if basic is None else basic
        return cls(valid, summed - missing, summed, low, middle, high, pair(SpacePart.RARE, 2)[0])

    @property
    def sum(self) -> pa.Array:
        total = pa.array(self.high).cast(_BILLIONTHS)
        for base, limb in (1 << LIMB_BITS, self.middle), (1 << LIMB_BITS, self.low), (FINE_UNITS, self.fine):
            shifted = pc.multiply(total, pa.scalar(base, COUNT))
            total = pc.add(shifted, pa.array(limb).cast(COUNT)).cast(_BILLIONTHS)
        return total.view(_SUM)

    def as_json(self, name: str, is_added: bool) -> pa.Array:
        """Each row's member of `types`, after a comma, or else nothing."""
        missing, has_sum = digits(self.valid - self.with_value), self.summed > 0
        total = pc.if_else(
            has_sum, join(',"sum":"', sum_texts(self.sum.view(_BILLIONTHS)), '","missing":', missing), ""
        )
        member = join(f',"{name}":{{"count":', digits(self.valid), total, "}")
        return pc.if_else((self.valid > 0) & (has_sum | is_added), member, "")


def as_members(types: list[pa.Array], missing: Numbers) -> pa.Array:
    """Each campaign's `types` and `missing` where it has them, as JSON after a comma."""
    members = pc.utf8_slice_codeunits(join(*types), 1)
    return join(
        pc.if_else(pc.equal(members, ""), "", join(',"types":{', members, "}")),
        pc.if_else(missing > 0, join(',"missing":', digits(missing)), ""),
    )


def digits(numbers: Numbers) -> pa.Array:
    return pa.array(numbers).cast(pa.string())


def join(*texts: pa.Array | str) -> pa.Array:
    return pc.binary_join_element_wise(*texts, "")
