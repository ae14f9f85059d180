"""A breakdown as a table for spreadsheets."""

import csv
import io
from collections.abc import Mapping, Sequence
from typing import Any

from kestrel.serving.render import as_text
from kestrel.serving.table import Table, types_in


def as_csv(by: Sequence[str], answer: Mapping[str, Any]) -> str:
    """Each window's last row is `other`. Its rank tells it from a row whose fields are absent.

    With users, one more row follows: `all`, which has only those of the whole window.
    """
    groups, times = answer.get("windows", [answer]), ("start", "end") if "windows" in answer else ()
    table = Table().with_types(found for group in groups for found in types_in(group))
    about = answer["kind"], answer["as_of"], " ".join(map(str, answer["epochs"]))
    users = ["users"] if any("users" in group for group in groups) else []
    rest = *table.count_columns, *users, "rank", "kind", "as_of", "epochs"
    writer = csv.writer(text := io.StringIO())
    writer.writerow((*times, *(f"field.{name}" if name in (*times, *rest) else as_text(name) for name in by), *rest))
    for group in groups:
        window = [group[name] for name in times]
        for rank, row in (*enumerate(group["rows"], 1), ("other", group["other"])):
            key = (as_text(row.get(name) or "") for name in by)
            writer.writerow((*window, *key, *table.counts(row), *map(row.get, users), rank, *about))
        if users:
            writer.writerow((*window, *[""] * (len(by) + len(table.count_columns)), group["users"], "all", *about))
    return text.getvalue()
