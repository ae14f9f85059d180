"""For an import that could not learn the fields of the sums: stops it at amounts that only fitting would save."""

import re
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import Invalid
from kestrel.loading import amounts, values
from kestrel.loading.mapping import FIELDS, Mapping
from kestrel.loading.members import Members, mend_half_pairs
from kestrel.loading.rows import Events, Rows, column_key, distinct_keys, shown

CAUSE = "a gateway of 0.5.0 did not say which fields sums and views read"
_FIELD_NAME = re.compile(r"[a-z]\w*")
_WRITTEN = r"^[\s\pZ\p{Sc}+.,]*[0-9][0-9\s\pZ\p{Sc}.,'\x{2019}]*$"


def unchecked_columns(batch: Rows | Events, mapping: Mapping) -> list[str]:
    """Those that are sent as they are. Raises for one whose amounts would miss a sum that is meant for them."""
    unchecked = []
    for written, sent, column in _columns(batch):
        key = column_key(sent)
        readers = {name for name, keys in mapping.sources.items() if key in keys}
        is_mapped, is_joined = bool(readers - {*FIELDS}), "id" in readers and len(mapping.sources["id"]) > 1
        if not is_mapped and (key in FIELDS or (key in mapping.read_keys and not is_joined)):
            continue
        texts = _texts(column)
        is_plain = pc.match_substring_regex(texts, f"^{amounts.PLAIN}$")
        others = texts.filter(pc.and_not(pc.match_substring_regex(texts, _WRITTEN), is_plain)).unique().to_pylist()
        odd = next((text for text in others if text not in mapping.nulls and _needs_rewriting(text)), None)
        if odd and not mapping.verbatim:
            raise _refusal(written, f"has {shown(odd)}, which is not a plain number", "write plain numbers")
        if is_mapped:
            continue
        is_dropped = is_joined or mapping.drop_unmapped
        is_respelled = written not in (sent, sent.capitalize(), sent.upper()) or not _FIELD_NAME.fullmatch(sent)
        if is_joined:  # Whole numbers are usual in ids.
            is_plain = pc.and_(is_plain, pc.match_substring(texts, "."))
        if (odd or is_plain.true_count) and (is_dropped or is_respelled):
            fate = "be dropped" if is_dropped else f"be sent as {shown(sent)}"
            raise _refusal(written, f"has amounts, and would {fate}", "name its field with --map FIELD=COLUMN")
        unchecked.append(written)
    return unchecked


def _columns(batch: Rows | Events) -> Iterator[tuple[str, str, pa.Array]]:
    """Each one's name in the file, its name in an event, and its values."""
    if isinstance(batch, Rows):
        written = dict(zip(distinct_keys(batch.header), batch.header, strict=True))
        for name, column in batch.columns.items():
            yield written.get(name) or name, name, column
    else:
        members = Members(mend_half_pairs(batch.json)[0], arrays=False)
        for name in members.names:
            yield name, name, pc.ascii_trim(members.column(members.named(name, str), take=False), '"')


def _texts(column: pa.Array) -> pa.Array:
    try:
        return values.plain(column).cast(pa.string())
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        return pa.array([], pa.string())


def _needs_rewriting(text: str) -> bool:
    bare = re.sub(r"^[^0-9.,]+|[^0-9.,]+$", "", text)
    return amounts.is_written_amount(bare) and not re.fullmatch(r"[0-9]+(\.[0-9]+)?", text.strip())


def _refusal(column: str, problem: str, remedy: str) -> Invalid:
    return Invalid(
        f"the column {shown(column)} {problem}. A sum would miss it for good, and {CAUSE}; "
        f"name an upgraded gateway, use an admin token, or {remedy}"
    )
