"""Serves the two pages and their files. They hold no advertiser's data, and need no token."""

import asyncio
import html
from functools import cache, partial
from pathlib import Path

from msgspec import json
from xxhash import xxh3_64_hexdigest

from kestrel.dashboard.bundle import bundle
from kestrel.dashboard.gateways import Gateways
from kestrel.dashboard.zones import offsets_of
from kestrel.errors import NotFound
from kestrel.http.api import Access, Api
from kestrel.http.messages import Request, Response
from kestrel.serving.calendar import zone_named, zone_names

STATIC = Path(__file__).with_name("static")
_TYPES = {".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml", ".txt": "text/plain"}
_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'"
)


def install(api: Api, gateways: Gateways) -> None:
    api.route("GET", "/", partial(_page, gateways, "advertiser.html"), Access.PUBLIC)
    api.route("GET", "/admin", partial(_page, gateways, "admin.html"), Access.PUBLIC)
    api.route("GET", "/static/{folder}/{name}", _file, Access.PUBLIC)


async def _page(gateways: Gateways, name: str, request: Request) -> Response:
    fallbacks = " ".join(await gateways.fallbacks(request.headers.get("host", "")))
    body = _read(STATIC / name).replace(b"{gateways}", html.escape(fallbacks).encode())
    headers = {"Content-Security-Policy": f"{_POLICY} {fallbacks}".strip(), "Referrer-Policy": "no-referrer"}
    return Response(body, 200, "text/html; charset=utf-8", headers)


async def _file(request: Request) -> Response:
    folder, name = request.params["folder"], request.params["name"]
    if path := _served().get((folder, name)):
        body, content_type = _read(path), f"{_TYPES[path.suffix]}; charset=utf-8"
    elif folder == "zones" and (zone := name.replace(".", "/")) in zone_names():  # As in zones/Europe.Berlin
        body, content_type = await asyncio.to_thread(_offsets, zone), "application/json"
    else:
        raise NotFound(f"the dashboard has no file {request.path[:200]}")
    headers = {"ETag": f'"{xxh3_64_hexdigest(body)}"', "Cache-Control": "no-cache"}
    if folder == "zones":  # A page whose gateway is down reads them from another.
        headers["Access-Control-Allow-Origin"] = "*"
    if headers["ETag"] in request.headers.get("if-none-match", ""):
        return Response(b"", 304, content_type, headers)
    return Response(body, 200, content_type, headers)


@cache
def _served() -> dict[tuple[str, str], Path]:
    """A request only ever picks from this table, so it can't name a path of its own."""
    return {(path.parent.name, path.name): path for path in STATIC.glob("*/*") if path.suffix in _TYPES}


@cache
def _read(path: Path) -> bytes:
    return bundle(path).encode() if path.name == "main.js" else path.read_bytes()


@cache
def _offsets(zone: str) -> bytes:
    return json.encode(offsets_of(zone_named(zone)))
