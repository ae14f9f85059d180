"""The ad of `kestrel demo`: an ad server of one page, and the collector that its links lead to."""

import asyncio
import secrets
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path

import jwt
from aiohttp import web

from kestrel.cli.demotraffic import VICTIM
from kestrel.errors import KestrelError
from kestrel.python import python_module
from kestrel.times import now_ms

CAMPAIGN = "seen by you"
_PAGE = """<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>{title}</title><link rel="icon" href="data:,">
<style>
  body {{ font: 1rem/1.5 system-ui; max-width: 36rem; margin: 3rem auto; padding: 0 1rem }}
  #ad {{ display: block; padding: 3rem 1rem; border-radius: .5rem; background: #17456b; color: white;
         font-size: 1.5rem; text-align: center; text-decoration: none }}
</style>
<h1>{title}</h1>
{body}
<p><a href="/">Serve another ad</a></p>
"""
_AD = """<a id="ad" href="{links}/click/{ticket}">Winter boots from Northwind Shoes</a>
<img src="{links}/impression/{ticket}" width="1" height="1" alt="">
<p>This ad's impression is now on the dashboard, under the campaign “{campaign}”. Click the ad, go back, and reload the
page: its impression and its click each count once.</p>"""
_SHOP = "<p>The collector has saved your click, and redirected you here.</p>"


def _page(title: str, body: str) -> web.Response:
    return web.Response(text=_PAGE.format(title=title, body=body), content_type="text/html")


def _ad_server(address: str, links: str, key: str) -> web.Application:
    async def serve(_: web.Request) -> web.Response:
        raise web.HTTPFound(f"/ad/{now_ms()}")

    async def show(request: web.Request) -> web.Response:
        """An address stands for one served ad, so a reload gets the same ticket."""
        served = int(request.match_info["served"])
        claims = {"id": f"ad-{served}", "advertiser": VICTIM, "campaign": CAMPAIGN, "time": served}
        claims |= {"exp": served // 1000 + 86_400, "url": f"{address}/shop", "publisher": "demo.example", "price": 2.5}
        ticket = jwt.encode(claims, jwt.Key.from_secret(key))
        return _page("The Daily Demo", _AD.format(links=links, ticket=ticket, campaign=CAMPAIGN))

    async def shop(_: web.Request) -> web.Response:
        return _page("Northwind Shoes", _SHOP)

    application = web.Application()
    application.add_routes([web.get("/", serve), web.get("/ad/{served:[0-9]{13}}", show), web.get("/shop", shop)])
    return application


@asynccontextmanager
async def serving_ad(folder: Path, data: Path, port: int) -> AsyncIterator[str]:
    """Gives the page's address. The collector takes the next port, and sends to the cluster in `data`."""
    address, key = f"http://127.0.0.1:{port}", secrets.token_hex(32)
    (keys := folder / "ticket.keys").write_text(key)
    flags = "--port", port + 1, "--queue-dir", folder / "queue", "--key-file", keys, "--dir", data, "--workers", 1
    async with AsyncExitStack() as cleanup:
        with (log := folder / "collect.log").open("wb") as errors:
            collector = await asyncio.create_subprocess_exec(
                *python_module("kestrel", "collect", *map(str, flags)), stdout=asyncio.subprocess.PIPE, stderr=errors
            )
        cleanup.push_async_callback(_stop, collector)
        if not (collector.stdout and await collector.stdout.readline()):
            raise KestrelError(f"the collector did not start: {log.read_text(errors='replace').strip()}")
        await (runner := web.AppRunner(_ad_server(address, f"http://127.0.0.1:{port + 1}/t", key))).setup()
        cleanup.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, "127.0.0.1", port).start()
        yield address


async def _stop(collector: asyncio.subprocess.Process) -> None:
    with suppress(ProcessLookupError):
        collector.terminate()
    await collector.wait()
