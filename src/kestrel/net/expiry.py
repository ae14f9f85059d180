"""When a certificate stops being trusted: at the first expiry on its longest-lived chain of issuers."""

import ssl
from collections.abc import Sequence
from typing import Any

Certificate = Any
"""As `SSLSocket.getpeercert` describes one."""


def expiry(certificate: Certificate, issuers: Sequence[Certificate]) -> float:
    """In epoch seconds."""
    own = ssl.cert_time_to_seconds(certificate["notAfter"])
    higher = [each for each in issuers if each["subject"] != certificate["issuer"]]
    chains = [expiry(each, higher) for each in issuers if each["subject"] == certificate["issuer"]]
    return min(own, max(chains, default=own))
