"""Reads tickets: the JSON Web Tokens that an ad server signs, one for each ad that it serves.

PyJWT computes the signature and reads the header. `jwt.decode` would do the same in thirteen times the time
(journal/tracking-links.md). Nothing in a ticket is parsed until its signature has matched.
"""

import hmac
import re
from collections.abc import Sequence
from functools import lru_cache
from pathlib import Path
from string import punctuation
from typing import Annotated, NamedTuple
from urllib.parse import quote

import jwt
import msgspec
from jwt.algorithms import HMACAlgorithm
from jwt.utils import base64url_decode, base64url_encode

from kestrel.errors import Invalid
from kestrel.limits import KIB, NAME_BYTES
from kestrel.times import parse_time

SHORTEST_KEY_BYTES = 32
TICKET_BYTES = 16 * KIB
LONGEST_LIFE_S = 30 * 86_400
QUERY_NAMES = 32
CLOCK_SLACK_S = 120
"""How far the ad server's clock may be ahead, for `nbf`."""
NOT_FIELDS = frozenset({"exp", "url", "types", "query", "iat", "nbf", "type", "seen"})

_HS256 = HMACAlgorithm(HMACAlgorithm.SHA256)
_is_web_address = re.compile(r"https?://[^\0- /?#\\][^\0-\x1f\x7f]*", re.IGNORECASE).fullmatch
_is_plain = re.compile(r"[!-~]+").fullmatch


class BadTicket(ValueError):
    """The message is shown to whoever sent the ticket."""


class Claims(msgspec.Struct, gc=False):
    id: str | int
    advertiser: str | int
    campaign: str | int
    time: str | int
    exp: float
    nbf: float = 0
    url: str | None = None
    types: tuple[str, ...] = ("impression", "click")
    query: Annotated[tuple[str, ...], msgspec.Meta(max_length=QUERY_NAMES)] = ()
    # The cluster would reject an event that has one of these as another type.
    user: str | int | None = None
    ip: str | int | None = None
    user_agent: str | int | None = None
    publisher: str | int | None = None
    server: str | int | None = None


class Ticket(NamedTuple):
    claims: Claims
    fields: dict[str, msgspec.Raw]
    """As they were written, so that a price keeps all its digits."""

    def is_current(self, now_s: float) -> bool:
        return self.claims.nbf - CLOCK_SLACK_S <= now_s < self.claims.exp

    @property
    def location(self) -> bytes | None:
        """The `url`, as a header can hold it."""
        if (url := self.claims.url) is None:
            return None
        return (url if _is_plain(url) else quote(url, safe=punctuation)).encode()


_decode_claims = msgspec.json.Decoder(Claims).decode
_decode_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


def read_keys(path: Path) -> list[bytes]:
    try:
        lines = path.read_text("utf-8-sig").split("\n")
    except UnicodeDecodeError:
        raise Invalid(f"{path} is not UTF-8 text; make a key with `openssl rand -hex 32`") from None
    keys = []
    for number, line in enumerate(lines, 1):
        if key := line.strip().encode():
            if len(key) < SHORTEST_KEY_BYTES:
                raise Invalid(
                    f"{path}, line {number}: a key needs at least {SHORTEST_KEY_BYTES} bytes, and this has {len(key)}; "
                    "make one with `openssl rand -hex 32`"
                )
            keys.append(key)
    if not keys:
        raise Invalid(f"{path} holds no key; make one with `openssl rand -hex 32`")
    return keys


def read_ticket(token: bytes, keys: Sequence[bytes]) -> Ticket:
    """Raises `BadTicket`. An expired ticket is returned like any other."""
    if len(token) > TICKET_BYTES:
        raise BadTicket(f"the ticket is longer than {TICKET_BYTES:,} bytes")
    signed, _, signature = token.rpartition(b".")
    for key in keys:
        if hmac.compare_digest(base64url_encode(_HS256.sign(signed, key)), signature):
            break
    else:
        raise BadTicket("the ticket is not signed with HS256 and one of this collector's keys")
    header, _, payload = signed.partition(b".")
    if b"." in payload or not _names_hs256(header):
        raise BadTicket("the ticket is not a JSON Web Token whose header names HS256")
    try:
        text = base64url_decode(payload)
        text.decode()
        claims, members = _decode_claims(text), _decode_members(text)
        _check(claims)
    except (ValueError, RecursionError, msgspec.DecodeError, Invalid) as error:
        raise BadTicket(f"the ticket has a missing or bad claim: {error}") from None
    return Ticket(claims, {name: value for name, value in members.items() if name not in NOT_FIELDS})


@lru_cache(64)
def _names_hs256(header: bytes) -> bool:
    try:
        found = jwt.get_unverified_header(header + b"..")
    except jwt.PyJWTError:
        return False
    return found.get("alg") == "HS256" and "crit" not in found


def _check(claims: Claims) -> None:
    for name, value in ("id", claims.id), ("advertiser", claims.advertiser), ("campaign", claims.campaign):
        if not 0 < len(str(value).encode()) <= NAME_BYTES:
            raise Invalid(f"{name} must have 1 to {NAME_BYTES} bytes")
    if claims.exp - parse_time(claims.time) / 1000 > LONGEST_LIFE_S + 1:  # `exp` may have been rounded up.
        raise Invalid("exp is more than 30 days after time; give exp in seconds, and time in milliseconds")
    if claims.url is not None and not _is_web_address(claims.url):
        raise Invalid("url must begin with http:// or https:// and a host, and have no control characters")
