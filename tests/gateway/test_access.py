import pytest

from kestrel.errors import Invalid, NotFound
from kestrel.http.tokens import Kind, Signer, Tokens, Unauthorized
from tests.gateway.harness import ADMIN, SECRET, TOKENS, eventually, request

INGEST = TOKENS.mint(Kind.INGEST)
ACME = TOKENS.mint(Kind.ADVERTISER, "acme/é.1")
ACME_ESCAPED = "acme%2F%C3%A9.1"


def test_a_token_carries_its_claims():
    assert TOKENS.read(ACME)[1:3] == (Kind.ADVERTISER, "acme/é.1")
    assert TOKENS.read(ACME).id == ACME.split(".")[2]


def test_any_change_to_a_token_spoils_it():
    forged = [ACME[:i] + ("A" if ACME[i] != "A" else "B") + ACME[i + 1 :] for i in range(len(ACME))]
    forged += ["", ".", "é", INGEST.replace("ingest", "admin"), Tokens("another secret").mint(Kind.ADMIN)]
    forged.append(Signer(SECRET, "receipt").sign("kst1.admin.0123456789abcdef"))
    for text in forged:
        with pytest.raises(Unauthorized):
            TOKENS.read(text)


@pytest.mark.parametrize("order", [(Kind.ADVERTISER, None), (Kind.ADVERTISER, ""), (Kind.INGEST, "a")])
def test_only_advertiser_tokens_name_an_advertiser(order):
    with pytest.raises(Invalid):
        TOKENS.mint(*order)


@pytest.mark.parametrize(
    ("method", "target", "statuses"),
    [
        ("GET", "/open", [200, 200, 200, 200]),
        ("POST", "/v1/direct", [401, 200, 403, 200]),
        ("POST", "/v1/echo", [401, 403, 403, 200]),
        ("GET", "/v1/nowhere", [401, 404, 404, 404]),
        ("GET", "/v1/mine", [401, 403, 200, 422]),
        ("GET", f"/v1/mine?advertiser={ACME_ESCAPED}", [401, 403, 200, 200]),
        ("GET", f"/v1/of/{ACME_ESCAPED}", [401, 403, 200, 200]),
        ("GET", "/v1/mine?advertiser=other", [401, 403, 403, 200]),
        ("GET", "/v1/mine?%61dvertiser=other", [401, 403, 403, 200]),
        ("GET", f"/v1/mine?advertiser={ACME_ESCAPED}&advertiser=other", [401, 422, 422, 422]),
        ("GET", "/v1/of/other", [401, 403, 403, 200]),
        ("GET", f"/v1/of/other?advertiser={ACME_ESCAPED}", [401, 403, 403, 200]),
    ],
)
def test_who_may_call_what(web, method, target, statuses):
    client = web.connect()
    assert [client.call(method, target, b"", token).status for token in (None, INGEST, ACME, ADMIN)] == statuses


def test_a_familiar_head_does_not_vouch_for_another_token_or_address(web):
    client = web.connect()
    for target, token, status in [("/v1/direct", INGEST[:-2] + "!!", 401), ("/v1/echo", INGEST, 403)]:
        assert [client.call("POST", "/v1/direct", b"x", INGEST).status for _ in range(2)] == [200, 200]
        assert client.call("POST", target, b"x", token).status == status


def test_revoking_reaches_open_connections_and_streams(web, site):
    sender, reader = web.connect(), web.connect()
    assert sender.call("POST", "/v1/direct", b"x", INGEST).status == 200
    reader.send(request("GET", "/v1/feed", token=ACME)).read_head()
    site.revoked |= {TOKENS.read(INGEST).id, TOKENS.read(ACME).id}
    web.do(web.server.enforce_revocations)
    detail = sender.call("POST", "/v1/direct", b"x", INGEST).detail
    assert "revoked" in detail and INGEST not in detail
    eventually(lambda: site.feeds[0].closed)


def test_other_origins_may_call_the_api_but_not_read_what_needs_no_token(web):
    client = web.connect()
    preflight = client.send(request("OPTIONS", "/v1/mine", token=None, Access_Control_Request_Method="GET")).read_head()
    assert preflight.status == 204 and "authorization" in preflight.headers["access-control-allow-headers"]
    for answer in preflight, client.call("GET", "/v1/mine", token=None), client.call("GET", "/v1/download"):
        assert answer.headers["access-control-allow-origin"] == "*"
    assert "access-control-allow-origin" not in client.call("GET", "/open").headers


def test_a_guard_refuses_only_after_the_token_is_checked(web, site):
    def guard(endpoint):
        raise NotFound(f"{endpoint.path} is closed")

    site.api.guards.append(guard)
    assert [web.connect().call("POST", "/v1/direct", b"", token).status for token in (None, INGEST)] == [401, 404]
