"""What the launch commands share: the counting flags, etcd's addresses and the check for free ports."""

import argparse
import socket
from pathlib import Path

from msgspec.structs import replace

from kestrel.cluster import changes
from kestrel.cluster.identity import write_private
from kestrel.errors import Conflict, Invalid
from kestrel.settings import Settings
from kestrel.times import format_duration, parse_duration

MOST_PARTITIONS = 1024
_ETCD_FILE = "etcd-urls"
_DURATIONS = {
    "lateness": "how long a window stays open after its end",
    "ahead": "how far in the future an event's time may be",
    "dedup_window": "how far apart two events with one id are still duplicates",
    "retention": "how long events and counts are kept",
}


def add_counting_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("counting (if new; `kestrel cluster set` changes lateness and retention)")
    group.add_argument(
        "--partitions", type=int, metavar="N", help="units of parallel counting (default: by the nodes, 6 to 64)"
    )
    for name, meaning in _DURATIONS.items():
        default = format_duration(getattr(Settings(), f"{name}_ms"))
        group.add_argument(flag(name), metavar="TIME", help=f"{meaning} (default {default})")


def flag(name: str) -> str:
    return "--" + name.replace("_", "-")


def given_settings(args: argparse.Namespace) -> dict[str, int]:
    """The counting flags that were given, by the names of the fields of `Settings`."""
    given = {
        f"{name}_ms": parse_duration(text, flag(name))
        for name in _DURATIONS
        if (text := getattr(args, name)) is not None
    }
    if args.partitions is not None:
        given["partitions"] = args.partitions
    return given


def apply_settings(base: Settings, given: dict[str, int]) -> Settings:
    settings = replace(base, **given)
    if not 1 <= settings.partitions <= MOST_PARTITIONS:
        raise Invalid(f"--partitions must be from 1 to {MOST_PARTITIONS}")
    changes.check(settings)
    return settings


def etcd_argument(location: str, folder: Path) -> str:
    """Every user of a machine can read its command lines, so a password goes through the file of `save_etcd`."""
    return f"--etcd-file={folder / _ETCD_FILE}" if "@" in location else f"--etcd={location}"


def save_etcd(location: str, folder: Path) -> None:
    if "@" in location:
        write_private(folder / _ETCD_FILE, location.encode())


def require_free(host: str, port: int) -> None:
    if not 1 <= port <= 65535:
        raise Invalid(f"port {port} is out of range; choose a --port that leaves every node's ports from 1 to 65535")
    try:
        found = socket.getaddrinfo(host or "0.0.0.0", port, type=socket.SOCK_STREAM)
        family, *_, address = min(found)  # IPv4 if the name has it, since a machine may lack IPv6.
        socket.create_server(address, family=family).close()
    except OSError as error:
        cause = str(error.strerror).partition(" (")[0].lower()
        raise Conflict(
            f"can't listen on port {port} of {host or 'every address'}: {cause}; free it, or choose another --port"
        ) from None
