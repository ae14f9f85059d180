"""Bearer tokens. Each carries its own claims and a signature, so any gateway checks one without a look-up."""

import base64
import hmac
import secrets
import time
from collections.abc import Container, Iterable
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

# `kestrel restore --end-tokens` writes the following marks. They are stored, spread and backed up as revocations are.
SPARED = "e" * _ID_DIGITS
"""This and an id exempt that cluster's tokens, or that one token from the secret, from `ALL_UNSPARED`."""
ENDED = "f" * _ID_DIGITS
"""This and an id end them all the same. A later restore needs that, since no revocation is ever taken back."""
_ALL_ISSUED = SPARED * 2
_MADE = "d" * _ID_DIGITS
"""This and a block of seconds end the tokens that were made from the secret then. Doubled, it says that such marks
exist. Release 0.4.0 wrote the blocks before its restore. Now there is one block of all times, so no clock matters."""
_TIME_BITS = 34
ALL_UNSPARED = frozenset({_ALL_ISSUED, _MADE * 2, f"{_MADE}{_TIME_BITS - 1:02x}{0:014x}"})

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
    READER = "reader"
    AGENCY = "agency"
    """The cluster stores its advertisers, under its id."""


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
    """The ids of its other ancestors, and of earlier clusters that issued those. Tokens of 0.3.0 name none.
    A token that was made straight from the secret may name here the cluster that it was made for."""
    made: int = 0
    """If it was made straight from the secret: when, in epoch seconds. Tokens of 0.3.0 don't say."""

    @property
    def ancestors(self) -> tuple[str, ...]:
        return (self.origin[_ID_DIGITS:], *self.between) if self.origin else ()

    @property
    def root(self) -> str:
        """The id of its first ancestor on the cluster that issued it. Its own, if no cluster did."""
        return self.origin[_ID_DIGITS:] or self.id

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
            return self.lacks_cluster(revoked)
        if any(OFFSPRING + each in revoked for each in self.ancestors):
            return True
        is_unspared = _ALL_ISSUED in revoked and SPARED + self.clusters[0] not in revoked
        return is_unspared or any(ENDED + each in revoked for each in self.clusters)

    def lacks_cluster(self, revoked: Container[str]) -> bool:
        """Whether it comes straight from the secret, and a restore has ended such tokens unless they name a cluster."""
        if self.origin or _MADE * 2 not in revoked:
            return False
        if any(SPARED + each in revoked and ENDED + each not in revoked for each in (self.id, *self.between)):
            return False
        return any(f"{_MADE}{bits:02x}{self.made >> bits:014x}" in revoked for bits in range(_TIME_BITS))

    def why_revoked(self, revoked: Container[str]) -> str:
        if self.id not in revoked and self.lacks_cluster(revoked):
            return (
                f"token {self.id} was not made for this cluster, and a restore has revoked all such tokens; "
                "make one with `kestrel cluster admin-token SECRET_FILE --cluster ID`, as docs/backup.md says"
            )
        return f"token {self.id} was revoked; ask an admin for a new one"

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


def is_mark_of_restore(revocation: str) -> bool:
    return len(revocation) > _ID_DIGITS and revocation.startswith((SPARED, ENDED, _MADE))


def spared_in(revoked: Iterable[str]) -> set[str]:
    """The ids of the clusters and tokens that a restore has spared."""
    return {each[_ID_DIGITS:] for each in revoked if each.startswith(SPARED)} - {"", SPARED}


class Probation(Struct, frozen=True):
    """Until a restore is confirmed, any token from before it may be one that was revoked after the backup."""

    cluster: str
    roots: tuple[str, ...]
    """The ids of the tokens that may be used, with all that they issue here: first the one that ran the restore."""
    has_ended_tokens: bool
    """The restore has ended all old ones, so any that is still valid is new."""

    def admits(self, token: Token) -> bool:
        """Ad servers can't wait for an operator, and their tokens read no user's data and change no order."""
        if self.has_ended_tokens or token.kind in (Kind.INGEST, Kind.PACING) or token.id in self.roots:
            return True
        if not token.origin:
            return self.cluster in token.between
        return token.clusters[0] == self.cluster and token.root in self.roots

    def check(self, token: Token) -> None:
        if not self.admits(token):
            raise Unavailable(
                f"token {token.id} may have been revoked after the backup, so it waits until the restore is confirmed; "
                f"an operator can use `kestrel cluster admin-token SECRET_FILE --cluster {self.cluster}`"
            )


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
