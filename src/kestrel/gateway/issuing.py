"""The endpoints that issue, list, describe and revoke tokens."""

import asyncio
import re
from typing import Annotated, Any

from msgspec import Meta, Struct

from kestrel import times
from kestrel.cluster.issued import STORE_PATIENCE_S, Issued, issued
from kestrel.cluster.records import TOKENS
from kestrel.cluster.view import ClusterView
from kestrel.errors import Conflict, Invalid, NotFound, Unavailable
from kestrel.http.api import Access, Api
from kestrel.http.messages import Request, Response, json_response
from kestrel.http.tokens import Kind, Token, Tokens
from kestrel.meta import codec


class TokenRequest(Struct, forbid_unknown_fields=True):
    kind: Kind
    advertiser: str | None = None
    name: Annotated[str, Meta(max_length=200)] = ""
    expires_in: str | None = None


def _claims(token: Token) -> dict[str, Any]:
    expires = token.expires and times.format_time(token.expires)
    return {"id": token.id, "kind": token.kind, "advertiser": token.advertiser, "expires": expires}


def _expiry(order: TokenRequest, issuer: Token, now_ms: int) -> int | None:
    """No token outlives the one that issued it."""
    if order.expires_in is None:
        return issuer.expires
    if not 0 < (life_ms := times.parse_duration(order.expires_in, "expires_in")) <= 36_500 * 86_400_000:
        raise Invalid("expires_in must be more than 0, and at most 36500d")
    return min(now_ms + life_ms, issuer.expires or now_ms + life_ms)


def _state(token: Token, view: ClusterView, now_ms: int) -> str:
    if token.is_among(view.revoked):
        return "revoked"
    if token.has_expired(now_ms):
        return "expired"
    return "retired" if token.secret in view.cluster.retired else "valid"


def install(api: Api, tokens: Tokens, view: ClusterView) -> None:
    async def issue(request: Request) -> Response:
        order, issuer, now_ms = request.json(TokenRequest), request.token or Token("", Kind.ADMIN), times.now_ms()
        origin = issuer.origin_of_offspring(view.cluster.id)
        # Under the issuer's own secret, so that whoever has a leaked one gains nothing that outlasts it.
        text = tokens.mint(order.kind, order.advertiser, origin, _expiry(order, issuer, now_ms), issuer.secret)
        token = tokens.read(text)
        answer, record = {"token": text, **_claims(token)}, codec.encode(Issued(token, order.name, now_ms, issuer.id))
        try:
            async with asyncio.timeout(STORE_PATIENCE_S):
                await view.meta.commit({}, {TOKENS + token.id: record})
        except (Unavailable, TimeoutError):
            answer["listed"] = False  # An outage is when a token is needed most.
        return json_response(answer, 201)

    async def list_all(request: Request) -> Response:
        now_ms, listed = times.now_ms(), []
        for each in await issued(view):
            record = {"name": each.name, "issued": times.format_time(each.at), "issued_by": each.by}
            listed.append(
                _claims(each.token) | record | {"secret": each.token.secret, "state": _state(each.token, view, now_ms)}
            )
        return json_response({"tokens": sorted(listed, key=lambda each: each["issued"])})

    async def describe(request: Request) -> Response:
        return json_response(request.token and _claims(request.token))

    async def withdraw(request: Request) -> Response:
        token_id = request.params["id"]
        if not re.fullmatch("[0-9a-f]{16}", token_id):
            raise NotFound("that is no token's id; the id is the third part of a token, between dots")
        if request.token and request.token.id == token_id:
            raise Conflict("a token can't revoke itself, as that could lock you out; issue another admin token first")
        await view.revoke(token_id)
        return json_response({"id": token_id, "revoked": True})

    api.route("POST", "/v1/tokens", issue)
    api.route("GET", "/v1/tokens", list_all)
    api.route("DELETE", "/v1/tokens/{id}", withdraw)
    api.route("GET", "/v1/token", describe, Access.ANY_TOKEN)
