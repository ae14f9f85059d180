"""What the network needs for TLS."""

import ssl
from typing import Protocol


def trusting(cafile: str | None = None, cadata: bytes | None = None) -> ssl.SSLContext:
    """A client's context that trusts these authorities, whether they are roots or intermediates, as etcd and curl do.

    The flags are set outright, since Python 3.13 adds a strict mode that refuses many private authorities.
    """
    context = ssl.create_default_context(cafile=cafile, cadata=cadata)
    context.verify_flags = ssl.VERIFY_X509_TRUSTED_FIRST | ssl.VERIFY_X509_PARTIAL_CHAIN
    return context


class Tls(Protocol):
    def client_context(self) -> ssl.SSLContext: ...

    def server_context(self) -> ssl.SSLContext: ...
