"""Which TLS context a handshake gets: the system's own, or for a crowd of costly handshakes, one that asks for P-256.

OpenSSL takes whichever group a client has sent a key for. P-384 costs a node six times as much as asking that client
for P-256, which all must support (RFC 8446, 9.1). `ssl` can pin a context to one group, but can't rank them. See
`journal/floods.md`.
"""

import contextlib
import ssl
from typing import Any

_COSTLY_S = 0.001
"""Of CPU time. With X25519 or P-256 a handshake takes under a third of that."""
_LONGEST_SAMPLE_S = 0.005
"""More may have been a garbage collection."""
_WEIGHT = 1 / 16


class KeyExchange:
    def __init__(self, usual: ssl.SSLContext) -> None:
        self.usual, self._pinned = usual, _pinned_to_p256(usual) if _allows_p256(usual) else usual
        self.costs_s = {usual: 0.0, self._pinned: 0.0}
        """What each context's recent handshakes took."""

    def choose(self, is_crowded: bool) -> ssl.SSLContext:
        """Asking costs a round trip, and gains nothing if the certificate's key is what makes handshakes costly."""
        is_worthwhile = self.costs_s[self.usual] > max(_COSTLY_S, 2 * self.costs_s[self._pinned])
        return self._pinned if is_crowded and is_worthwhile else self.usual

    def note(self, context: ssl.SSLContext, cpu_s: float) -> None:
        """After a whole handshake. The cost of asking is slowly forgotten, so that it is tried again."""
        self.costs_s[self._pinned] *= 1 - _WEIGHT**2
        self.costs_s[context] += _WEIGHT * (min(cpu_s, _LONGEST_SAMPLE_S) - self.costs_s[context])


def _allows_p256(server: ssl.SSLContext) -> bool:
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client.check_hostname = False
    client.set_ecdh_curve("prime256v1")
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    try:
        for end in client.wrap_bio(down, up), server.wrap_bio(up, down, server_side=True):
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
    except ssl.SSLError:
        return False
    return True


def _pinned_to_p256(usual: ssl.SSLContext) -> ssl.SSLContext:
    """A connection keeps the groups of its first context, and takes the certificate of its last."""

    def take_certificate(connection: Any, name: Any, _: ssl.SSLContext) -> int | None:
        connection.context = usual
        return usual.sni_callback(connection, name, usual) if usual.sni_callback else None

    pinned = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    for setting in "minimum_version", "maximum_version", "options", "verify_mode":
        setattr(pinned, setting, getattr(usual, setting))
    pinned.set_ciphers(":".join([*(each["name"] for each in usual.get_ciphers()), f"@SECLEVEL={usual.security_level}"]))
    pinned.set_ecdh_curve("prime256v1")
    pinned.sni_callback = take_certificate
    return pinned
