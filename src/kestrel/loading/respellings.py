"""The names that cleaning has changed. Events that came by another route may count under them as they were written."""

from collections.abc import Mapping
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.loading.rows import Faults, mask_of, shown
from kestrel.names import is_odd

PADDING_REFUSAL = (
    "id has spaces around it, and this token may not search the log for whether it was sent so; pass --verbatim if "
    "these events also come by another route, or else --map id=id to trim them"
)


class Written(NamedTuple):
    """An advertiser as it was written, or a cleaned one and its campaign as it was written."""

    advertiser: str
    campaign: str = ""

    @property
    def refusal(self) -> str:
        whose = f"the campaign {shown(self.campaign)} of " if self.campaign else ""
        return (
            f"the cluster knows {whose}the advertiser {shown(self.advertiser)} with its odd spaces or accents, and "
            "cleaning them would make another; pass --verbatim, or mend the name"
        )


class Respellings:
    def __init__(self) -> None:
        self.seen: set[Written] = set()
        self.refused: frozenset[Written] = frozenset()
        """Rows with these are rejected."""
        self.refuses_padding = False
        """Whether an event is rejected if its id would be trimmed without a flag that says so."""

    def note(self, written: Mapping[str, pa.Array], clean: Mapping[str, pa.Array], faults: Faults) -> None:
        """From any thread. Both have the columns `advertiser` and `campaign`."""
        self._note([written["advertiser"]], clean["advertiser"], faults)
        self._note([clean["advertiser"], written["campaign"]], clean["campaign"], faults)

    def _note(self, columns: list[pa.Array], clean: pa.Array, faults: Faults) -> None:
        if columns[-1].equals(clean):
            return
        differs = mask_of(pc.not_equal(columns[-1], clean)) & mask_of(columns[0].is_valid())
        table = pa.table(columns, names=Written._fields[: len(columns)]).filter(differs)
        distinct = table.group_by(table.column_names, use_threads=False).aggregate([]).to_pylist()
        names = {name for name in (Written(**row) for row in distinct) if is_odd(name.campaign or name.advertiser)}
        self.seen.update(names)
        if names & self.refused:
            for index, row in zip(differs.nonzero()[0].tolist(), table.to_pylist(), strict=True):
                if (name := Written(**row)) in self.refused:
                    faults.reasons.setdefault(index, name.refusal)
