"""The endpoints that issue, list, describe and revoke tokens."""

import asyncio
import re
from collections import defaultdict
from collections.abc import AsyncIterator
from operator import attrgetter
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from kestrel import limits, times
from kestrel.cluster import agencies, lineage, restore
from kestrel.cluster.issued import TOKENS_IN_TURN, Issued, Register, issued
from kestrel.cluster.view import ClusterView
from kestrel.errors import Conflict, Invalid, NotFound, Unavailable
from kestrel.http.api import Access, Api
from kestrel.http.messages import JSON, Download, Request, Response, json_response
from kestrel.http.tokens import OFFSPRING, Kind, Token, Tokens


class TokenRequest(Struct, forbid_unknown_fields=True):
    kind: Kind
    advertiser: str | None = None
    name: Annotated[str, Meta(max_length=200)] = ""
    expires_in: str | None = None
    advertisers: list[str] | None = None


def _claims(token: Token, view: ClusterView) -> dict[str, Any]:
    expires = token.expires and times.format_time(token.expires)
    claims = {"id": token.id, "kind": token.kind, "advertiser": token.advertiser, "expires": expires}
    return claims | {"advertisers": agencies.known(view, token.id)} if token.kind == Kind.AGENCY else claims


def _asked_clients(order: TokenRequest) -> agencies.Clients:
    if (order.kind == Kind.AGENCY) != (order.advertisers is not None):
        raise Invalid("an agency's token needs a list of advertisers, and the other kinds take none")
    return () if order.advertisers is None else agencies.checked(order.advertisers)


def _asked_expiry(order: TokenRequest, now_ms: int) -> int | None:
    if order.expires_in is None:
        return None
    if not 0 < (life_ms := times.parse_duration(order.expires_in, "expires_in")) <= 36_500 * 86_400_000:
        raise Invalid("expires_in must be more than 0, and at most 36500d")
    return now_ms + life_ms


async def _descendants(token_id: str, view: ClusterView) -> list[Issued]:
    """The recorded tokens that this one issued, those that they issued, and so on."""
    children = defaultdict(list)
    family = {token_id, *lineage.descendants(token_id, await lineage.inherited(view.meta))}
    async for each in issued(view):
        children[each.by if family.isdisjoint(each.token.ancestors) else token_id].append(each)
    found, issuers = list[Issued](), [*family]
    while issuers:
        found += (some := children.pop(issuers.pop(), []))
        issuers += [each.token.id for each in some if each.token.kind == Kind.ADMIN]
    return found


async def _revoke_with_offspring(token_id: str, caller: Token | None, view: ClusterView) -> list[Issued]:
    """Returns the recorded ones that this has ended. A token of 0.3.0 may not name that ancestor, and is named here."""
    tokens, before = [each.token for each in await _descendants(token_id, view)], set(view.revoked)
    inherited = lineage.descendants(token_id, await lineage.inherited(view.meta))
    family = {token_id, *inherited, *(token.id for token in tokens)}
    if caller and not family.isdisjoint((caller.id, *caller.ancestors)):
        raise Conflict(
            "your own token came from that one, and would end with it, so nothing was revoked. If that one was leaked, "
            "use a token from `kestrel cluster admin-token`; if not, add keep_issued=true (--keep-issued)"
        )
    unmarked = [token for token in tokens if token_id not in token.ancestors]
    issuers = [token_id, *inherited, *(token.id for token in unmarked if token.kind == Kind.ADMIN)]
    await view.revoke(token_id, *(OFFSPRING + each for each in issuers), *inherited, *(each.id for each in unmarked))
    return [each for each in await _descendants(token_id, view) if not each.token.is_among(before)]


async def _with_list(
    answer: dict[str, Any], key: str, tokens: list[Issued], view: ClusterView, now_ms: int
) -> AsyncIterator[bytes]:
    """The answer with the tokens under one more key, oldest first. A long list is written in several turns."""

    def describe(each: Issued) -> dict[str, Any]:
        issue = {"name": each.name, "issued": times.format_time(each.at), "issued_by": each.by}
        state = {"secret": each.token.secret, "state": _state(each.token, view, now_ms), "cut_short": each.cut_short}
        return _claims(each.token, view) | issue | state

    tokens = sorted(tokens, key=attrgetter("at"))
    yield msgspec.json.encode(answer | {key: []}).removesuffix(b"]}")
    for at in range(0, len(tokens), TOKENS_IN_TURN):
        yield b"," * bool(at) + msgspec.json.encode([*map(describe, tokens[at : at + TOKENS_IN_TURN])])[1:-1]
        await asyncio.sleep(0)
    yield b"]}"


def _state(token: Token, view: ClusterView, now_ms: int) -> str:
    if token.is_among(view.revoked):
        return "revoked"
    if token.has_expired(now_ms):
        return "expired"
    return "retired" if token.secret in view.cluster.retired else "valid"


def install(api: Api, tokens: Tokens, view: ClusterView) -> None:
    register = Register(view)

    async def issue(request: Request) -> Response:
        order, issuer, now_ms = request.json(TokenRequest), request.token or Token("", Kind.ADMIN), api.now_ms()
        origin, between = issuer.origin_of_offspring(view.cluster.id), issuer.between_of_offspring(view.cluster.id)
        asked, (earliest, latest) = _asked_expiry(order, now_ms), api.clock_bounds().span_ms()
        if asked and earliest < latest:
            raise Unavailable(times.UNCONFIRMED_CLOCK)
        expires = min(filter(None, (asked, issuer.expires)), default=None)  # No token outlives its issuer.
        clients = _asked_clients(order)
        await restore.admit_offspring(view, issuer)
        # Under the issuer's own secret, so that whoever has a leaked one gains nothing that outlasts it.
        text = tokens.mint(order.kind, order.advertiser, origin, expires, issuer.secret, between)
        token = tokens.read(text)
        record = Issued(token, order.name, now_ms, issuer.id, cut_short=expires != asked, issuer_made=issuer.made)
        await register.add(record, issuer)
        if clients:  # Second, since only the token's record tells when its list may be deleted.
            await agencies.store(view, token.id, clients)
        answer = {"token": text, **_claims(token, view)} | ({"cut_short": True} if expires != asked else {})
        return json_response(answer, 201)

    async def list_all(request: Request) -> Download:
        return Download(_with_list({}, "tokens", [each async for each in issued(view)], view, api.now_ms()), JSON)

    async def describe(request: Request) -> Response:
        return json_response(request.token and _claims(request.token, view))

    async def withdraw(request: Request) -> Download:
        token_id = request.params["id"]
        if not re.fullmatch("[0-9a-f]{16}", token_id):
            raise NotFound("that is no token's id; the id is the third part of a token, between dots")
        if request.token and request.token.id == token_id:
            raise Conflict("a token can't revoke itself, as that could lock you out; use another admin token")
        if request.flag("keep_issued"):
            await view.revoke(token_id)
            found = await _descendants(token_id, view)
            found = [each for each in found if _state(each.token, view, api.now_ms()) == "valid"]
        else:
            found = await _revoke_with_offspring(token_id, request.token, view)
        return Download(_with_list({"id": token_id, "revoked": True}, "issued", found, view, api.now_ms()), JSON)

    async def read_clients(token_id: str) -> agencies.Clients:
        return agencies.required(await agencies.find(view, token_id))

    api.read_clients = read_clients
    api.route("POST", "/v1/tokens", issue, body_bytes=limits.MIB)
    api.route("GET", "/v1/tokens", list_all)
    api.route("DELETE", "/v1/tokens/{id}", withdraw)
    api.route("GET", "/v1/token", describe, Access.ANY_TOKEN)
