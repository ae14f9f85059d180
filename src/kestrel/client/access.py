"""Where a cluster is, and how to get in."""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from kestrel.errors import Invalid, Unreachable


class _ClusterFile(msgspec.Struct):
    gateways: list[str]
    admin_token: str


@dataclass(frozen=True)
class Access:
    gateways: tuple[str, ...]
    token: str = field(repr=False)
    ca_file: str | None = None

    def __post_init__(self) -> None:
        if not self.gateways:
            raise Invalid("give the address of at least one gateway, such as http://127.0.0.1:7400")
        for url in self.gateways:
            if not _is_address(url):
                raise Invalid(f"{url!r} is not a gateway's address; write it like http://127.0.0.1:7400")
        if not (self.token and self.token.isascii() and self.token.isprintable()):
            raise Invalid("the token is empty or garbled; copy it again from `kestrel token`")
        if self.ca_file:  # It is read at the first request, when the program may be in another folder.
            object.__setattr__(self, "ca_file", str(Path(self.ca_file).absolute()))

    @classmethod
    def of(cls, gateways: str | Sequence[str], token: str, ca_file: str | os.PathLike[str] | None = None) -> "Access":
        """`gateways` is a list of addresses, or one text with commas between them."""
        urls = gateways.split(",") if isinstance(gateways, str) else gateways
        addresses = tuple(url.strip().rstrip("/") for url in urls if url.strip())
        return cls(addresses, token.strip(), os.fspath(ca_file) if ca_file else None)

    @classmethod
    def from_dir(cls, directory: str | os.PathLike[str]) -> "Access":
        """The admin's access to the cluster that `kestrel up --dir DIRECTORY` runs."""
        path = Path(directory, "cluster.json")
        try:
            cluster = msgspec.json.decode(path.read_bytes(), type=_ClusterFile)
        except FileNotFoundError:
            raise Unreachable(
                f"no cluster is running in {directory}; start one with `kestrel up --dir {directory}`, "
                "and wait until it says that it is up"
            ) from None
        except msgspec.DecodeError as error:
            raise Invalid(f"{path} is not the file that `kestrel up` writes: {error}") from error
        return cls.of(cluster.gateways, cluster.admin_token, os.environ.get("KESTREL_CA_FILE"))

    @classmethod
    def from_env(cls) -> "Access":
        """Reads KESTREL_URL, KESTREL_TOKEN and, if set, KESTREL_CA_FILE."""
        if not os.environ.get("KESTREL_URL"):
            raise Invalid("no cluster was named; pass --dir DIR, or set KESTREL_URL and KESTREL_TOKEN")
        if not os.environ.get("KESTREL_TOKEN"):
            raise Invalid("KESTREL_URL is set but KESTREL_TOKEN is not; an admin gets one from `kestrel token`")
        return cls.of(os.environ["KESTREL_URL"], os.environ["KESTREL_TOKEN"], os.environ.get("KESTREL_CA_FILE"))


def _is_address(url: str) -> bool:
    try:
        parts = urlsplit(url)
        return parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False
