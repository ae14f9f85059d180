"""What one node is told when it starts."""

import contextlib
import re
import ssl
from enum import StrEnum
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

from msgspec import Struct

from kestrel.errors import Invalid
from kestrel.meta.store import MetaStore
from kestrel.net.certificates import Certificates
from kestrel.net.tls import Tls, trusting
from kestrel.settings import Settings

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,99}")
_ETCD_URL = re.compile(r"https?://([^/\s]+@)?([^/\s:@]+|\[[^/\s@]+\])(:\d+)?/?")


class Role(StrEnum):
    GATEWAY = "gateway"
    STORE = "store"
    HISTORY = "history"


class TlsFiles(Struct, frozen=True, forbid_unknown_fields=True):
    """PEM files: this machine's certificate and key, and the authority that signed every machine's."""

    cert: str
    key: str
    ca: str

    @property
    def paths(self) -> tuple[str, ...]:
        return self.cert, self.key, self.ca

    def at(self, *paths: str) -> "TlsFiles":
        return TlsFiles(*paths)

    def client_context(self) -> ssl.SSLContext:
        context = trusting(self.ca)
        context.load_cert_chain(self.cert, self.key, password="")
        return context

    def server_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(self.cert, self.key, password="")
        return context


class NodeConfig(Struct, frozen=True, kw_only=True):
    name: str
    dir: Path
    secrets: tuple[str, ...]
    """As it starts: that of `secret_file`, and during a rotation the next one."""
    secret_file: Path | None = None
    meta: str
    """etcd's URLs with commas between them, or the path of an SQLite file."""
    machine: str
    """Copies of the same data never share one."""
    zone: str = ""
    host: str = "127.0.0.1"
    """The address to listen on."""
    advertise: str = "127.0.0.1"
    """The host name or address at which others reach this node."""
    port: int = 7400
    """HTTP."""
    peer_port: int = 7401
    roles: frozenset[Role] = frozenset(Role)
    tls: TlsFiles | None = None
    settings: Settings | None = None
    """What the cluster must have, or None for whatever it has. `ClusterView.settings` holds its first ones."""
    any_partitions: bool = False
    """No number of partitions was given, so a new cluster chooses its own."""
    namespace: str = "kestrel"
    """Keeps clusters that share an etcd apart."""
    expected_nodes: int = 0
    """A new cluster waits for this many nodes before it places its partitions."""
    gone_after_ms: int = 60_000
    """A node that is silent for this long is replaced."""
    archive: str = ""
    """The bucket, as s3://BUCKET/PREFIX, to which the partitions that this node leads move old records.

    Ninety days at the full load then cost about $2,000 a month at list prices, against $26,000 on three disks. There is
    none by default, since it needs a store and its keys. Give one when history outgrows the disks. See
    `journal/bucket.md`.
    """
    moved_from: str = ""
    """An earlier `archive` of this very cluster, in which it goes on deleting what expires."""
    up_dir: Path | None = None
    """The folder of the `kestrel up` that runs it, which the commands that status suggests must name."""
    trusted_ms: int = 0
    """What the clock showed when an operator said that it is right."""
    pacing: str = "adaptive"
    """The budget of background work: adaptive, off, or a number of MiB a second.

    Off, a replay on slow disks was 1.6 times as fast, but the freshness p99 doubled, so use it only without live
    traffic. A fixed 4 MiB/s left freshness as without a replay, at a fifth of the speed. It suits only one disk and
    load: use it for disks that another program shares, or to keep within a quota. See `journal/pacing.md`.
    """
    spread_above: int | Literal["auto"] = "auto"
    """While this node coordinates, a partition gets more logs once each takes more events a second. 0 never does that,
    and "auto" goes by the CPU time of its leaders.

    A number spreads a load that is too light to keep a leader busy, but ignores what events cost, so it is for trials.
    0 avoids every resize that nobody ordered, and leaves a surge to an operator.
    See `journal/growing-with-no-operator.md` and `spreading-by-load.md`.
    """

    def __post_init__(self) -> None:
        for what, name in ("node", self.name), ("machine", self.machine), ("namespace", self.namespace):
            if not _NAME.fullmatch(name):
                raise Invalid(f"the {what} name {name!r} must be 1 to 100 letters, digits, dots, dashes or underscores")
        if self.expected_nodes < 0:
            raise Invalid(f"--expected-nodes must be 0 or more, not {self.expected_nodes}")
        if not self.roles:
            raise Invalid(f"a node needs at least one role: {', '.join(Role)}")

    def __repr__(self) -> str:
        """Leaves out the secrets."""
        return f"NodeConfig(name={self.name!r}, dir={self.dir!r})"

    @property
    def address(self) -> str:
        """Where other nodes reach this one."""
        return join_address(self.advertise, self.peer_port)

    @property
    def url(self) -> str:
        return f"{'https' if self.tls else 'http'}://{join_address(self.advertise, self.port)}"

    def open_meta(self, tls: Tls | None = None) -> MetaStore:
        """With `tls`, or else with what the files hold now."""
        return open_meta(self.meta, self.namespace, tls or (self.tls and Certificates(self.tls, self.advertise)))


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def open_meta(location: str, namespace: str, tls: Tls | None = None) -> MetaStore:
    """Only the store in use is imported: the HTTP client that etcd needs takes 15 MB in every node."""
    if "://" in location:
        from kestrel.meta.etcd import EtcdStore

        return EtcdStore([url.strip() for url in location.split(",")], tls.client_context if tls else None, namespace)
    from kestrel.meta.sqlite import SqliteStore

    return SqliteStore(Path(location))


def _is_etcd_url(url: str) -> bool:
    with contextlib.suppress(ValueError):  # For a port out of range, or brackets around anything but an address.
        return bool(_ETCD_URL.fullmatch(url)) and urlsplit("//" + re.split("://|@", url)[-1]).port != 0
    return False


def etcd_location(text: str) -> str:
    """Checks what a user gave as etcd's addresses."""
    if not all(_is_etcd_url(url.strip()) for url in text.split(",")):
        shown = re.sub(r"(?s)^(\w+://)?.*@", r"\1***@", text)
        raise Invalid(
            f"etcd's addresses {shown!r} must be URLs with commas between them, like http://10.0.0.1:2379; "
            "percent-encode any user and password"
        )
    return text
