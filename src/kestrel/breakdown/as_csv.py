"""A breakdown as a table for spreadsheets."""

import csv
import io
from collections.abc import Mapping, Sequence
from typing import Any

from kestrel.serving.render import as_text
from kestrel.serving.table import Table, types_in


def as_csv(by: Sequence[str], answer: Mapping[str, Any]) -> str:
    """The last row is `other`. It has no rank, which tells it from a row whose fields are absent."""
    table, about = (
        Table().with_types(types_in(answer)),
        (answer["kind"], answer["as_of"], " ".join(map(str, answer["epochs"]))),
    )
    writer = csv.writer(text := io.StringIO())
    writer.writerow((*by, *table.count_columns, "rank", "kind", "as_of", "epochs"))
    for rank, row in (*enumerate(answer["rows"], 1), ("other", answer["other"])):
        writer.writerow((*(as_text(row.get(name) or "") for name in by), *table.counts(row), rank, *about))
    return text.getvalue()
