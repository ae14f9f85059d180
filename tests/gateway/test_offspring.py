"""Revoking a token ends those that came from it."""

from types import SimpleNamespace

import msgspec
import pytest

from kestrel.cluster.issued import Issued
from kestrel.cluster.records import TOKENS
from kestrel.errors import Invalid
from kestrel.gateway import issuing
from kestrel.http.tokens import MOST_ANCESTORS, OFFSPRING, Kind, Token, Tokens
from kestrel.meta import codec
from tests.cluster import wait_until
from tests.meta.test_recovery import lose_store
from tests.serving.reading import ok


def issue(cluster, kind, issuer=None):
    return cluster.post("/v1/tokens", {"kind": kind}, token=issuer and issuer["token"]).json()


def statuses(cluster, tokens):
    return [{cluster.get("/v1/token", token=each["token"], node=node).status for node in range(3)} for each in tokens]


def family(cluster):
    leaked = issue(cluster, "admin")
    child = issue(cluster, "admin", leaked)
    return leaked, child, issue(cluster, "ingest", child)


def test_revoking_an_admin_token_ends_its_descendants_and_no_others(shared_cluster):
    cluster, tokens, other = shared_cluster, family(shared_cluster), issue(shared_cluster, "ingest")
    ended = ok(cluster.request("DELETE", f"/v1/tokens/{tokens[0]['id']}"))["issued"]
    assert {(each["id"], each["state"]) for each in ended} == {(each["id"], "revoked") for each in tokens[1:]}
    wait_until(lambda: statuses(cluster, [*tokens, other]) == [{401}] * 3 + [{200}], "the revocation")


def test_a_descendant_may_retire_its_ancestor_only_by_keeping_the_others(shared_cluster):
    cluster, (first, second, sender) = shared_cluster, family(shared_cluster)
    refused = cluster.request("DELETE", f"/v1/tokens/{first['id']}", token=second["token"])
    assert refused.status == 409 and "keep_issued" in refused.json()["detail"]
    assert statuses(cluster, [first, second, sender]) == [{200}] * 3
    assert "stay valid" in cluster.cli("token", "revoke", first["id"], "--keep-issued").stdout
    wait_until(lambda: statuses(cluster, [first, second, sender]) == [{401}, {200}, {200}], "the revocation")
    ok(cluster.request("DELETE", f"/v1/tokens/{first['id']}"))
    wait_until(lambda: statuses(cluster, [second, sender]) == [{401}] * 2, "the second revocation")


def test_descendants_end_although_the_list_of_tokens_was_lost(start_cluster):
    tokens = family(cluster := start_cluster("--partitions", "1"))
    cluster.stop()
    lose_store(cluster)
    cluster.start("--recover-metadata")
    assert ok(cluster.get("/v1/tokens"))["tokens"] == []
    ok(cluster.request("DELETE", f"/v1/tokens/{tokens[0]['id']}"))
    wait_until(lambda: statuses(cluster, tokens) == [{401}] * 3, "the revocation")


async def test_tokens_that_name_only_their_origin_are_found_by_their_records():
    cluster, root, leaked, child, sender, other = (letter * 16 for letter in "abcdef")
    issuers, items = {leaked: root, child: leaked, sender: child, other: root}, []
    tokens = {
        each: Token(each, Kind.INGEST if each == sender else Kind.ADMIN, None, cluster + root) for each in issuers
    }
    for each, by in issuers.items():
        record = msgspec.structs.replace(Issued(tokens[each], "", 0, by, 1), token=tuple(tokens[each])[:6])
        items.append(SimpleNamespace(key=TOKENS + each, value=codec.encode(record)))

    async def listed(prefix):
        return [item for item in items if item.key.startswith(prefix)]

    async def revoke(*ids):
        view.revoked.update(ids)

    view = SimpleNamespace(meta=SimpleNamespace(list=listed), revoked=set(), revoke=revoke)
    await issuing._revoke_with_offspring(leaked, None, view)
    assert [each for each, token in tokens.items() if not token.is_among(view.revoked)] == [other]
    unrecorded = Token("9" * 16, Kind.ADMIN, None, cluster + root, between=tokens[child].between_of_offspring(cluster))
    assert unrecorded.is_among(view.revoked)


def test_a_token_names_every_ancestor_across_clusters_up_to_the_limit():
    tokens, ids = Tokens("s" * 32), []
    token = tokens.read(tokens.mint(Kind.ADMIN))
    while len(token.ancestors) < MOST_ANCESTORS:
        ids.append(token.id)
        cluster = f"{1 + len(ids) // 7:016x}"
        origin, between = token.origin_of_offspring(cluster), token.between_of_offspring(cluster)
        token = tokens.read(tokens.mint(Kind.ADMIN, origin=origin, between=between))
    assert all(token.is_among({OFFSPRING + each}) for each in ids)
    assert not token.is_among({OFFSPRING + token.id, *ids})
    with pytest.raises(Invalid, match="admin-token"):
        token.between_of_offspring(cluster)
