"""Tells a cluster of another release from a bug, once a command has failed to understand an answer."""

import argparse
import asyncio
import re

from kestrel import levels
from kestrel.cli import options
from kestrel.client import AsyncClient
from kestrel.client.transport import Request
from kestrel.errors import KestrelError


def mismatch(args: argparse.Namespace) -> str:
    """Empty if the cluster runs this command's release, or can't be asked."""
    try:
        theirs, ours = asyncio.run(_release_of(args)), levels.RELEASE
    except KestrelError:
        return ""
    if theirs == ours:
        return ""
    return (
        f"the cluster runs Kestrel {theirs or 'older than 0.3.0'}, and this command of {ours} can't read its answer; "
        "use the command that is installed on the cluster's machines"
    )


async def _release_of(args: argparse.Namespace) -> str:
    """From its metrics, which need no admin token."""
    async with AsyncClient(options.access(args)) as client:
        metrics = (await client.transport.call(Request("GET", "/metrics"), 0)).body
    found = re.search(rb'^kestrel_build_info\{release="([\w.+!-]+)"', metrics, re.MULTILINE)
    return found[1].decode() if found else ""
