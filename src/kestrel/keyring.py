"""The secrets that a process accepts. There is more than one only while the cluster's secret is being replaced."""

import hmac
from collections.abc import Callable, Sequence


def fingerprint(secret: str) -> str:
    """Names a secret without giving it away."""
    return hmac.digest(secret.encode(), b"fingerprint", "sha256")[:8].hex()


class Keyring:
    def __init__(self, *secrets: str) -> None:
        self.secrets: dict[str, str] = {}
        """By fingerprint, the oldest first."""
        self.is_stale: Callable[[], bool] = lambda: False
        """Whether a secret may have been added that this process has had no time to see."""
        self._callbacks: list[Callable[[], None]] = []
        self.replace(secrets)

    @classmethod
    def of(cls, secrets: "Keyring | str") -> "Keyring":
        return cls(secrets) if isinstance(secrets, str) else secrets

    def on_change(self, callback: Callable[[], None]) -> None:
        self._callbacks.append(callback)

    def replace(self, secrets: Sequence[str]) -> None:
        if list(dict.fromkeys(secrets)) != list(self.secrets.values()):
            self.secrets = {fingerprint(secret): secret for secret in secrets}
            for callback in self._callbacks:
                callback()
