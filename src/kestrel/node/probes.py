"""Answers `/livez` while a starting node waits for etcd or for its log, since a restart would not end that wait."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from kestrel.cluster.config import NodeConfig
from kestrel.errors import Unavailable
from kestrel.hints import AVOID_HEADER
from kestrel.http.messages import problem
from kestrel.net.certificates import Certificates

AFTER_S = 1.0
"""An ordinary start is over by then. Its clients are better served by a refused connection, which sends them on."""
_WAITING = Unavailable("this node is starting, and waits for the metadata store or its own log; its log says which")


@contextlib.asynccontextmanager
async def answering_probes(config: NodeConfig, certificates: Certificates | None) -> AsyncIterator[None]:
    serving = asyncio.create_task(_serve(config, certificates))
    try:
        yield
    finally:
        serving.cancel()
        await asyncio.wait([serving])


async def _serve(config: NodeConfig, certificates: Certificates | None) -> None:
    await asyncio.sleep(AFTER_S)
    from aiohttp import web  # Only now, since importing it would slow every start.

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.path == "/livez":
            return web.json_response({"live": True})
        refusal, headers = problem(_WAITING), {"Retry-After": "1", AVOID_HEADER: "true"}
        response = web.Response(body=refusal.body, status=503, content_type=refusal.content_type, headers=headers)
        response.force_close()
        return response

    runner = web.ServerRunner(web.Server(answer, access_log=None), shutdown_timeout=0.1)
    await runner.setup()
    try:
        with contextlib.suppress(OSError):  # The node's own server will report why it can't listen.
            tls = certificates.server_context() if certificates else None
            await web.TCPSite(runner, config.host, config.port, ssl_context=tls).start()
            await asyncio.Event().wait()
    finally:
        await runner.cleanup()
