"""Bearer tokens. Each carries its own claims and a signature, so any gateway checks one without a look-up."""

import base64
import hmac
import secrets
import time
from collections.abc import Container
from enum import StrEnum
from typing import NamedTuple

from msgspec import Struct

from kestrel import limits
from kestrel.errors import Invalid, KestrelError, Unavailable
from kestrel.keyring import Keyring

_PREFIX = "kst1"
_MOST_SIGNATURES = 8
_REMEMBERED = 1024
_ID_DIGITS = 16
OFFSPRING = "0" * _ID_DIGITS
"""A revocation of this and a token's id ends every token that came from that one."""
LAPSED = "f" * _ID_DIGITS
"""A revocation of this and a cluster's id ends every token that came from that cluster."""
KNOWN = "e" * _ID_DIGITS
STRANGERS = KNOWN * 2
"""A revocation of this ends every token that a cluster issued whose id is not listed among the revocations after
`KNOWN`."""
OLDER = "d" * _ID_DIGITS
"""Begins the revocations of `made_before`. They spare a token whose id follows `KNOWN`, until it has `LAPSED`."""
_TIME_BITS = 34
MOST_ANCESTORS = 200


class Unauthorized(KestrelError):
    status = 401
    title = "Unauthorized"


class Kind(StrEnum):
    ADMIN = "admin"
    INGEST = "ingest"
    ADVERTISER = "advertiser"
    ANALYST = "analyst"
    FINANCE = "finance"
    PACING = "pacing"


class Token(NamedTuple):
    """What a token says. None of it is secret."""

    id: str
    kind: Kind
    advertiser: str | None = None
    origin: str = ""
    """If a cluster issued it: that cluster's id, then the id of the token from outside that it descends from there."""
    expires: int | None = None
    """In epoch milliseconds."""
    secret: str = ""
    """The fingerprint of the one that signed it."""
    between: tuple[str, ...] = ()
    """The ids of its other ancestors, and of earlier clusters that issued those. Tokens of 0.3.0 name none."""
    made: int = 0
    """If it was made straight from the secret: when, in epoch seconds. Tokens of 0.3.0 don't say."""

    @property
    def ancestors(self) -> tuple[str, ...]:
        return (self.origin[_ID_DIGITS:], *self.between) if self.origin else ()

    @property
    def clusters(self) -> tuple[str, ...]:
        """Ids among which is that of each cluster that issued it or an ancestor."""
        return self.origin[:_ID_DIGITS], *self.between

    def has_expired(self, now_ms: int) -> bool:
        return self.expires is not None and self.expires <= now_ms

    def is_among(self, revoked: Container[str]) -> bool:
        if self.id in revoked or self.origin in revoked:
            return True
        if not revoked:
            return False
        if not self.origin:
            return is_too_old(self.id, self.made, revoked)
        if any(OFFSPRING + each in revoked for each in self.ancestors):
            return True
        is_strange = STRANGERS in revoked and KNOWN + self.clusters[0] not in revoked
        return is_strange or any(LAPSED + each in revoked for each in self.clusters)

    def origin_of_offspring(self, cluster: str) -> str:
        """A cluster that has an old secret accepts revoked tokens until a restore names them. Origins let the restore
        also revoke whatever those have been used to issue."""
        return self.origin if self.origin.startswith(cluster) else cluster + self.id

    def between_of_offspring(self, cluster: str) -> tuple[str, ...]:
        if len(self.ancestors) >= MOST_ANCESTORS:
            raise Invalid(
                f"this token has {MOST_ANCESTORS} ancestors, and can issue no other; "
                "use one from `kestrel cluster admin-token`"
            )
        if self.origin.startswith(cluster):
            return *self.between, self.id
        return (self.origin[:_ID_DIGITS], *self.ancestors) if self.origin else ()


def made_before(seconds: int) -> set[str]:
    """The revocations that end the tokens which were made straight from the secret before that time.

    Each names an aligned block of seconds, so that checking a token takes a few look-ups, however many there are.
    """
    return {OLDER * 2, *(_block(seconds ^ (1 << bits), bits) for bits in range(_TIME_BITS) if seconds >> bits & 1)}


def is_too_old(token_id: str, made: int, revoked: Container[str]) -> bool:
    if OLDER * 2 not in revoked or (KNOWN + token_id in revoked and LAPSED + token_id not in revoked):
        return False
    return any(_block(made, bits) in revoked for bits in range(_TIME_BITS))


def _block(second: int, bits: int) -> str:
    return f"{OLDER}{bits:02x}{second >> bits:014x}"


class Author(Struct, frozen=True):
    """The token that made a change. Answers show it as `by`, and only to admins."""

    id: str
    name: str = ""
    """Empty if the token has none, or if the metadata store could not be asked for it."""


class Signer:
    """Signs text under a key derived from a cluster secret, so that one purpose's signature is no use for another."""

    def __init__(self, secrets: Keyring | str, purpose: str) -> None:
        self._keyring, self._purpose = Keyring.of(secrets), purpose.encode()
        self._seen: dict[tuple[str, str], str] = {}
        """Signatures that were lately right. Working one out is half the cost of accepting a request's head."""
        self._derive()
        self._keyring.on_change(self._derive)

    def sign(self, text: str, secret: str = "") -> str:
        """Under the secret with that fingerprint. Otherwise under each, so that it outlasts a rotation under way."""
        if secret and secret not in self._keys:
            raise Unauthorized("the secret that signed this token has just been retired")
        return f"{text}.{'~'.join(self._signature(text, each) for each in ([secret] if secret else self._keys))}"

    def verify(self, signed: str) -> tuple[str, str] | None:
        """The text that was signed and the secret's fingerprint, or None if it wasn't."""
        text, _, signatures = signed.rpartition(".")
        for secret in self._keys if signed.isascii() else ():
            expected = self._seen.get((text, secret)) or self._signature(text, secret)
            if any(hmac.compare_digest(expected, each) for each in signatures.split("~", _MOST_SIGNATURES)):
                if len(self._seen) >= _REMEMBERED:
                    self._seen.clear()
                self._seen[text, secret] = expected
                return text, secret
        return None

    def _signature(self, text: str, secret: str) -> str:
        return encode(hmac.digest(self._keys[secret], text.encode(), "sha256")[:18])

    def _derive(self) -> None:
        known = self._keyring.secrets.items()
        self._keys = {name: hmac.digest(secret.encode(), self._purpose, "sha256") for name, secret in known}


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def decode(text: str) -> bytes:
    return base64.urlsafe_b64decode(text + "=" * (-len(text) % 4))


class Tokens:
    def __init__(self, secrets: Keyring | str) -> None:
        self.keyring = Keyring.of(secrets)
        self._signer = Signer(self.keyring, "token")

    def mint(
        self,
        kind: Kind,
        advertiser: str | None = None,
        origin: str = "",
        expires: int | None = None,
        secret: str = "",
        between: tuple[str, ...] = (),
    ) -> str:
        """Under the secret with that fingerprint, or else the oldest."""
        if (kind == Kind.ADVERTISER) != (advertiser is not None):
            raise Invalid("an advertiser token needs an advertiser, and the other kinds take none")
        claims = [_PREFIX, kind, secrets.token_hex(8)]
        name = "" if advertiser is None else encode(check_name(advertiser, "advertiser").encode())
        made = "" if origin else str(int(time.time()))
        text = ".".join([*claims, name, origin, str(expires or ""), "-".join(between), made]).rstrip(".")
        return self._signer.sign(text, secret or next(iter(self.keyring.secrets)))

    def read(self, text: str) -> Token:
        """The claims of a token minted under one of these secrets. The caller asks whether it is still valid."""
        claims, secret = self._signer.verify(text) or ("", "")
        if not claims and self.keyring.is_stale():
            raise Unavailable("this gateway can't check the token until it has reread its secrets; try again")
        if not claims.startswith(_PREFIX + ".") or "~" in text:
            raise Unauthorized(
                "this cluster did not issue the token, or has retired its secret; ask an admin to run `kestrel token`"
            )
        _, kind, token_id, name, origin, expires, ids, made, *_ = f"{claims}.....".split(".")
        advertiser, between = decode(name).decode() or None, tuple(ids.split("-")) if ids else ()
        end = int(expires) if expires else None
        return Token(token_id, Kind(kind), advertiser, origin, end, secret, between, int(made or 0))


def check_name(value: str, field: str) -> str:
    """Returns an advertiser's or a campaign's name, if an event could carry it."""
    if not 1 <= len(value.encode()) <= limits.NAME_BYTES:
        raise Invalid(f"{field} must be text of 1 to {limits.NAME_BYTES} bytes")
    return value
