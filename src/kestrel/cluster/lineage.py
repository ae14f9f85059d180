"""Who issued the tokens that don't say so themselves, as those of 0.3.0 may not. Backups and the nodes' mirrors
carry this, since a revocation ends all that came from a token."""

from collections import defaultdict
from collections.abc import Mapping

import xxhash
from msgspec import Struct

from kestrel.cluster.issued import issued_in
from kestrel.cluster.records import LINEAGE
from kestrel.meta import codec
from kestrel.meta.store import MetaStore

_IN_RECORD = 8192
_KEPT = LINEAGE + "kept"


class _Record(Struct, frozen=True):
    issuers: dict[str, str]


async def inherited(store: MetaStore) -> dict[str, str]:
    """Each token's issuer, by id, as a restore or `keep` gave them."""
    records = [codec.decode(item.value, _Record, item.key) for item in await store.list(LINEAGE)]
    return {token: issuer for record in records for token, issuer in record.issuers.items()}


async def read(store: MetaStore) -> dict[str, str]:
    own = {each.token.id: each.by async for each in issued_in(store) if each.by not in ("", *each.token.ancestors)}
    return await inherited(store) | own


async def inherit(store: MetaStore, issuers: Mapping[str, str]) -> None:
    new = sorted(issuers.items() - (await inherited(store)).items()) if issuers else []
    for start in range(0, len(new), _IN_RECORD):
        record = codec.encode(_Record(dict(new[start : start + _IN_RECORD])))
        await store.commit({}, {LINEAGE + xxhash.xxh3_128_hexdigest(record): record})


async def keep(store: MetaStore) -> None:
    """Once after an upgrade, since no node mirrors the list of tokens."""
    if not await store.get(_KEPT):
        await inherit(store, await read(store))
        await store.commit({}, {_KEPT: codec.encode(_Record({}))})


def descendants(token_id: str, issuers: Mapping[str, str]) -> list[str]:
    children = defaultdict(list)
    for token, issuer in issuers.items():
        children[issuer].append(token)
    found = [token_id]
    for each in found:
        found += children.pop(each, [])
    return found[1:]
