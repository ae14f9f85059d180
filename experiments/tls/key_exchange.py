"""Not kept: asking TLS clients for a cheaper key exchange than the one that they begin with.

OpenSSL takes whichever group a client has sent a key for. With P-384 a handshake costs a node 2.4 ms, and with P-256
0.4 ms. `ssl` can pin a context to one group, but can't rank them, so the client's hello chooses between two contexts.
OpenSSL still reads and checks that hello itself. See `journal/overload-under-tls.md`.
"""

import contextlib
import ssl
from collections.abc import Iterator
from typing import Any

_P256, _DEAR = b"\x00\x17", {b"\x00\x18", b"\x00\x19"}
"""Numbers of groups, from RFC 8446, 4.2.7. The dear ones are P-384 and P-521."""
_SUPPORTED_GROUPS, _KEY_SHARE = b"\x00\x0a", b"\x00\x33"
_SESSION_ID_AT = 43
"""Behind the headers of the record and the message, the version and the random bytes."""


def pinned_to_p256(usual: ssl.SSLContext) -> ssl.SSLContext | None:
    """A context that takes no other group, and has the usual one's certificate. None if that one refuses P-256."""
    probe = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    probe.check_hostname = False
    probe.set_ecdh_curve("prime256v1")
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    try:
        for end in probe.wrap_bio(down, up), usual.wrap_bio(up, down, server_side=True):
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
    except ssl.SSLError:
        return None

    def take_certificate(connection: Any, name: Any, _: ssl.SSLContext) -> int | None:
        connection.context = usual
        return usual.sni_callback(connection, name, usual) if usual.sni_callback else None

    pinned = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    pinned.set_ecdh_curve("prime256v1")
    pinned.sni_callback = take_certificate
    return pinned


def should_use_p256(hello: bytes) -> bool:
    """Whether the client has sent keys only for dear groups, and also supports P-256. False for any other input."""
    at = _SESSION_ID_AT
    for width in 1, 2, 1:  # The session's id, the ciphers and the compressions, each behind its length
        at += width + int.from_bytes(hello[at : at + width])
    extensions = dict(_entries(hello[at + 2 :]))
    groups = extensions.get(_SUPPORTED_GROUPS, b"")
    shared = {group for group, _ in _entries(extensions.get(_KEY_SHARE, b"")[2:])}
    return bool(shared) and shared <= _DEAR and any(groups[at : at + 2] == _P256 for at in range(2, len(groups), 2))


def _entries(data: bytes) -> Iterator[tuple[bytes, bytes]]:
    """Each has two bytes for its kind, two for its length, and then its content. One that is cut off is left out."""
    at = 0
    while (end := at + 4 + int.from_bytes(data[at + 2 : at + 4])) <= len(data):
        yield data[at : at + 2], data[at + 4 : end]
        at = end
