"""The endpoints that issue, describe and revoke tokens."""

import re
from collections.abc import Awaitable, Callable

from msgspec import Struct

from kestrel.errors import Conflict, NotFound
from kestrel.gateway.api import Access, Api
from kestrel.gateway.http import Request, Response, json_response
from kestrel.gateway.tokens import Kind, Tokens


class Order(Struct, forbid_unknown_fields=True):
    kind: Kind
    advertiser: str | None = None


def install(api: Api, tokens: Tokens, revoke: Callable[[str], Awaitable[None]]) -> None:
    async def issue(request: Request) -> Response:
        order = request.json(Order)
        text = tokens.mint(order.kind, order.advertiser)
        return json_response({"token": text, **tokens.read(text)._asdict()}, 201)

    async def describe(request: Request) -> Response:
        return json_response(request.token and request.token._asdict())

    async def withdraw(request: Request) -> Response:
        token_id = request.params["id"]
        if not re.fullmatch("[0-9a-f]{16}", token_id):
            raise NotFound("that is no token's id; the id is the third part of a token, between dots")
        if request.token and request.token.id == token_id:
            raise Conflict("a token can't revoke itself, as that could lock you out; issue another admin token first")
        await revoke(token_id)
        return json_response({"id": token_id, "revoked": True})

    api.route("POST", "/v1/tokens", issue)
    api.route("DELETE", "/v1/tokens/{id}", withdraw)
    api.route("GET", "/v1/token", describe, Access.ANY_TOKEN)
