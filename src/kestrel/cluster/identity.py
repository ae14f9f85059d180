"""Which cluster a node joins, and the checks that keep it out of the wrong one."""

import contextlib
import errno
import hmac
import os
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from pathlib import Path
from secrets import randbits, token_bytes, token_hex

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.cluster import changes, copied
from kestrel.cluster.config import NodeConfig
from kestrel.cluster.records import CLUSTER, Cluster, labelled
from kestrel.counting.epoch import NEWEST
from kestrel.errors import Conflict, Damaged
from kestrel.log.places import place_of
from kestrel.meta import codec
from kestrel.meta.store import ABSENT, MetaStore
from kestrel.settings import Settings
from kestrel.storage import disk
from kestrel.storage.birth import born_ns
from kestrel.storage.reserve import is_reserved, reserve
from kestrel.storage.wal.format import MARK_NAME
from kestrel.times import format_duration, now_ms

FILE_NAME = "identity"
PLACE_NAME = "place"
_SPARE_NAMES = 3
_DAMAGE = (errno.EIO, errno.EUCLEAN, errno.EBADMSG)
FOLDER_FORMATS = {4: 2, 5: 3, 6: 4, 7: 5, 8: 6}
"""Of a node's folder as a whole, at each level. A release refuses a format that it doesn't know."""
FOLDER_FORMAT = FOLDER_FORMATS[levels.NEWEST]


class Identity(Struct, frozen=True):
    """Kept in a node's folder."""

    cluster: str
    node: str
    format: int = FOLDER_FORMAT


class _File(Struct, frozen=True):
    cluster: str
    node: str
    """In format 1, the name. Releases before 0.4.0 ignore `format`, but refuse another name, and show it."""
    name: str = ""
    format: int = 1


class _Place(Struct, frozen=True):
    """Release 0.4.0 took a folder's place from the birth of `identity`. The folder keeps that until it is copied."""

    identity_born_ns: int
    mark_born_ns: int
    reserved_ns: int = 0
    """The birth of a mark for which space was reserved. Earlier releases ignore these two."""
    overwritten_ns: int = 0
    """When a copy was last written over the mark."""


async def read_cluster(meta: MetaStore) -> Cluster | None:
    item = await meta.get(CLUSTER)
    return codec.decode(item.value, Cluster, CLUSTER) if item else None


async def find_or_create(
    meta: MetaStore,
    secrets: Sequence[str],
    settings: Settings | None,
    along: Mapping[str, bytes] = {},
    choose_partitions: Callable[[], Awaitable[int]] | None = None,
) -> Cluster:
    """A new cluster is created with the records in `along`. With `choose_partitions`, any number of them will do."""
    while (cluster := await read_cluster(meta)) is None:
        cluster_id, own = token_hex(8), settings or Settings()
        if choose_partitions:
            own = replace(own, partitions=await choose_partitions())
        salt, now = token_bytes(16), now_ms() // 1000
        created = Cluster(cluster_id, own, proof(secrets[0], cluster_id), NEWEST, id_salt=salt, created=now)
        created = replace(created, first_level=levels.NEWEST).at_newest_level()
        await meta.commit({CLUSTER: ABSENT}, {CLUSTER: codec.encode(created), **along})
    if settings and choose_partitions:
        settings = replace(settings, partitions=cluster.settings.partitions)
    check(cluster, secrets, settings, await changes.were_made(meta))
    return cluster


def secret_of(cluster: Cluster, secrets: Iterable[str]) -> str | None:
    """The one that is in force, if it is among them."""
    return next((each for each in secrets if hmac.compare_digest(cluster.secret_proof, proof(each, cluster.id))), None)


def check(cluster: Cluster, secrets: Sequence[str], settings: Settings | None, changed: bool = False) -> None:
    """Once they have been `changed`, the stored lateness and retention override the given ones."""
    if cluster.level > levels.NEWEST:
        raise Conflict(f"the metadata store holds cluster {cluster.label}; upgrade this node")
    if not secret_of(cluster, secrets):
        raise Conflict(
            f"the metadata store holds cluster {cluster.id}, which has another secret; "
            "use that cluster's newest secret, or another --namespace for a new cluster"
        )
    differences = [
        f"{_flag(name, has)}, not {_flag(name, wanted).split()[1]}"
        for name, has in msgspec.structs.asdict(cluster.settings).items()
        if (wanted := getattr(settings, name, has)) != has and not (changed and name in changes.CHANGEABLE)
    ]
    if differences:
        raise Conflict(
            f"the cluster was created with {'; '.join(differences)}. "
            "Give the same values, or none: only lateness and retention can change, with `kestrel cluster set`"
        )


def read_folder(folder: Path) -> Identity | None:
    """None for a new folder. A damaged record counts as none: losing it must not keep a node from healing."""
    path = usable_path(folder, FILE_NAME)
    try:
        stored = codec.decode(read_private(path), _File, str(path))
    except (FileNotFoundError, Damaged):
        return None
    if stored.format > FOLDER_FORMAT:
        raise Conflict(f"{folder} was written by a newer Kestrel, in format {stored.format}; upgrade this node")
    return Identity(stored.cluster, stored.name or stored.node, stored.format)


def claim_folder(config: NodeConfig, cluster: Cluster) -> None:
    mine = Identity(cluster.id, config.name, FOLDER_FORMATS[cluster.level])
    found = read_folder(config.dir)
    if found and (found.cluster, found.node) != (mine.cluster, mine.node):
        raise Conflict(
            f"{config.dir} holds the data of node {found.node} of cluster {found.cluster}, "
            f"but this is node {mine.node} of cluster {mine.cluster}; use another folder, or correct the name or store"
        )
    if found and found.format == 1:
        copied.note(usable_path(config.dir, FILE_NAME))
    if found:
        place(config)  # Writing `identity` again gives it a new time of birth.
    if found is None or found.format < mine.format:
        config.dir.mkdir(parents=True, exist_ok=True)
        label = labelled(mine.node, cluster.level)
        stored = _File(mine.cluster, label, mine.node, mine.format)
        write_private(usable_path(config.dir, FILE_NAME), codec.encode(stored))


def place(config: NodeConfig) -> str:
    """What tells this folder from a copy of it. Empty under SQLite, which is copied along with the folders.

    It follows the birth of the log's mark. Every commit changes that file, so even `rsync` has to replace it.
    """
    if "://" not in config.meta:
        return ""
    path, mark = usable_path(config.dir, PLACE_NAME), config.dir / "log" / MARK_NAME
    with contextlib.suppress(OSError):  # A node starts on a full disk too.
        disk.make_directory(mark.parent)
        mark.touch(0o600, exist_ok=False)
    mark_born_ns = born_ns(mark)
    try:
        first = codec.decode(read_private(path), _Place, str(path))
    except (FileNotFoundError, Damaged):
        first = _Place(born_ns(usable_path(config.dir, FILE_NAME)), mark_born_ns)
        with contextlib.suppress(OSError):
            write_private(path, codec.encode(first))
    if mark_born_ns:
        stamp_ns = first.identity_born_ns if mark_born_ns == first.mark_born_ns else mark_born_ns
        return place_of(stamp_ns + _overwritten_ns(mark, path, first))
    # This file system keeps no times of birth. A time of change also tells a copy, but takes `chown` for one.
    with contextlib.suppress(OSError):
        return place_of(path.stat().st_ctime_ns)
    return place_of(randbits(32))


def _overwritten_ns(mark: Path, path: Path, known: _Place) -> int:
    """An overwritten file keeps its birth, but loses its reserve. That is recorded before it gets another."""
    with contextlib.suppress(OSError):
        if known.reserved_ns == born_ns(mark) and not is_reserved(mark):
            known = replace(known, reserved_ns=0, overwritten_ns=mark.stat().st_ctime_ns)
            write_private(path, codec.encode(known))
        if known.reserved_ns != born_ns(mark) and reserve(mark):
            write_private(path, codec.encode(replace(known, reserved_ns=born_ns(mark))))
    return known.overwritten_ns


def usable_path(folder: Path, name: str) -> Path:
    """A name whose inode is damaged can be neither read nor replaced, so NAME.1 takes its place, and so on."""
    paths = [folder / name, *(folder / f"{name}.{number}" for number in range(1, _SPARE_NAMES + 1))]
    sound = [path for path in paths if not _has_bad_inode(path)] or paths
    return next((path for path in reversed(sound) if os.path.exists(path)), sound[0])


def _has_bad_inode(path: Path) -> bool:
    try:
        path.stat()
    except OSError as error:
        return error.errno in _DAMAGE
    return False


def read_private(path: Path) -> bytes:
    """Raises `Damaged` if the disk can't return its contents."""
    with contextlib.suppress(OSError):  # A fresh copy of the folder may be only in the page cache.
        disk.sync_path(path)
        disk.sync_path(path.parent)
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno in _DAMAGE:
            raise Damaged(f"{path} can't be read: {error}") from error
        raise


def write_private(path: Path, content: bytes) -> None:
    """Replaces the file durably and all at once. Only its owner can read it."""
    draft = path.with_name(f".{path.name}.new")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def proof(secret: str, cluster_id: str) -> str:
    return hmac.digest(secret.encode(), f"cluster {cluster_id}".encode(), "sha256")[:8].hex()


def _flag(name: str, value: int) -> str:
    shown = format_duration(value) if name.endswith("_ms") else value
    return f"--{name.removesuffix('_ms').replace('_', '-')} {shown}"
