"""What the two commands and the endpoints say to each other."""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from kestrel import levels
from kestrel.epochs.orders import Order
from kestrel.errors import Invalid
from kestrel.http.tokens import decode, encode
from kestrel.settings import Settings
from kestrel.timeline.files import FileRef
from kestrel.times import format_duration

BINARY = "application/octet-stream"
DEFAULT_NAMESPACE = "kestrel"
NAMESPACE = "^[A-Za-z0-9._-]{0,100}$"
ANCESTORS = 1000
"""Receipts outlast this many restores."""
ClusterId = Annotated[str, Meta(pattern="^([0-9a-f]{16})?$")]
TokenId = Annotated[str, Meta(pattern="^[0-9a-f]{16}$")]
Fingerprint = Annotated[str, Meta(max_length=64)]
BackupId = Annotated[str, Meta(pattern="^[0-9a-f]{32}$")]


class Shared(Struct, frozen=True):
    """What a backup takes from the metadata store."""

    orders: list[Order]
    revoked: list[str]
    """Tokens' ids, and origins of tokens. A restored cluster may be given the old secret, which mustn't revive them."""
    definition: int | None = None
    """The version of the counting definition that epoch 1 names. Backups of 0.2.0 don't record it."""
    lineage: dict[str, str] = {}
    """By id, the issuer of each token that doesn't name it."""
    retired: tuple[str, ...] = ()
    """The fingerprints of former secrets."""
    agencies: dict[str, tuple[str, ...]] = {}
    """By the id of each agency's token, its advertisers."""


class Outline(Struct, frozen=True):
    cluster: str
    settings: Settings
    time: int
    positions: list[int]
    """For each partition, a position that covers everything acknowledged before `time`."""
    shared: Shared
    namespace: str
    """Required, so that no backup is taken of a cluster before 0.4.0: its logs would not record their marks."""
    ancestors: tuple[str, ...] = ()
    """The ids of the clusters that it was restored from, the latest first."""
    level: int = levels.OLDEST


class Begin(Struct, frozen=True):
    backup: BackupId
    settings: Settings
    revoked: list[str] = []
    cluster: ClusterId = ""
    namespace: Annotated[str, Meta(pattern=NAMESPACE)] = ""
    """Where that cluster kept its metadata, if it used etcd and its backup says so."""
    ancestors: Annotated[tuple[ClusterId, ...], Meta(max_length=ANCESTORS)] = ()
    keep_tokens: bool = False
    end_tokens: bool = False
    """Exactly one of these two must be set. The command of 0.4.0 sends `keep_tokens: false` if nobody has chosen."""
    lineage: dict[TokenId, TokenId] = {}
    overtaken: tuple[BackupId, ...] = ()
    """The backups that the same command began with, and whose files an update has deleted."""
    retired: Annotated[tuple[Fingerprint, ...], Meta(max_length=10_000)] = ()
    agencies: dict[TokenId, tuple[str, ...]] = {}


class Begun(Struct, frozen=True):
    done: bool
    """The cluster had been restored from this backup already, so nothing was changed."""
    cluster: str = ""
    """The id of the new cluster."""
    ended_tokens: bool = False
    revocations_read: list[str] = []
    """The ids of the clusters whose revocations since the backup were applied."""
    revocations_unread: list[str] = []
    """The ids of those whose revocations are missing from this metadata store, or are incomplete."""
    retired_secrets: list[str] = []
    """The fingerprints of the secrets that this cluster accepts, and that the old one retired after the backup."""
    types: tuple[str, ...] | None = None
    """This cluster's types of event, if it is `done`. None before 0.6.0."""
    revocations_recorded: bool = False
    """The old cluster's journal has some, and they were applied."""
    notes: tuple[str, ...] = ()
    unconfirmed: bool = False
    """This and `notes` are copied from `Finished`."""


class Finished(Struct, frozen=True):
    done: bool
    notes: tuple[str, ...] = ()
    """For the operator: what was found of the later orders."""
    unconfirmed: bool = False


class Finish(Struct, frozen=True):
    backup: BackupId
    orders: str
    """One JSON document on each line, so that they can be decoded a few at a time."""
    definition: Annotated[int, Meta(ge=1, lt=2**31)] | None = None
    more: bool = False
    """Further orders follow, so the cluster stays closed."""
    add_types: Annotated[tuple[str, ...], Meta(max_length=100)] = ()
    """The cluster opens with these types of event, beside the backup's."""


def counting_of(settings: Settings) -> dict[str, int | str]:
    """As the table `[counting]` of a machine's file has them."""
    return {
        "partitions": settings.partitions,
        "lateness": format_duration(settings.lateness_ms),
        "ahead": format_duration(settings.ahead_ms),
        "dedup_window": format_duration(settings.dedup_window_ms),
        "retention": format_duration(settings.retention_ms),
    }


def flags_of(settings: Settings) -> str:
    """The flags of `kestrel up` that create a cluster with these settings."""
    return " ".join(f"--{name.replace('_', '-')} {value}" for name, value in counting_of(settings).items())


def mark_of(checksum: bytes) -> int:
    """What a partition's log remembers of a timeline that it gave to a backup."""
    return int.from_bytes(checksum[:8], "little")


def file_parameter(ref: FileRef) -> str:
    return encode(msgspec.msgpack.encode(ref))


def parse_file(text: str) -> FileRef:
    try:
        return msgspec.msgpack.decode(decode(text), type=FileRef)
    except (ValueError, msgspec.DecodeError):
        raise Invalid("file does not describe a stored file; use `kestrel backup` and `kestrel restore`") from None


def parse_number(text: str, name: str, below: int) -> int:
    if not (text.isascii() and text.isdecimal() and len(text) <= 18 and int(text) < below):
        raise Invalid(f"{name} must be a whole number below {below}")
    return int(text)
