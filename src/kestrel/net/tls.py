"""What the network needs for TLS."""

import ssl
from typing import Protocol


class Tls(Protocol):
    def client_context(self) -> ssl.SSLContext: ...

    def server_context(self) -> ssl.SSLContext: ...
