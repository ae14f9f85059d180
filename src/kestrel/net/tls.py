"""TLS between nodes."""

import ssl
from typing import Protocol


class TlsFiles(Protocol):
    """Paths of PEM files. Without `ca`, peers are checked against the system's authorities."""

    @property
    def cert(self) -> str: ...

    @property
    def key(self) -> str: ...

    @property
    def ca(self) -> str | None: ...


def server_context(files: TlsFiles) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(files.cert, files.key)
    return context


def client_context(files: TlsFiles) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=files.ca or None)
