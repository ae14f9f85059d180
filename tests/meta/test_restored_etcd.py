"""etcd is restored from a snapshot that lacks nothing. Its log's index begins again, and tokens end in that index."""

import asyncio
import contextlib

from aiohttp import web

from kestrel.errors import Unavailable
from kestrel.meta.etcd import EtcdStore


class Member:
    """As etcd with its default tokens: it holds a request until its log has reached the token's index."""

    def __init__(self):
        self.index, self.logins = 500, 0

    async def answer(self, request):
        if request.path.endswith("authenticate"):
            self.logins += 1
            return web.json_response({"token": f"random.{self.index}"})
        while int(request.headers["Authorization"].partition(".")[2]) > self.index:
            await asyncio.sleep(0.05)
        return web.json_response({"header": {"revision": 7}})


async def test_a_token_that_meets_only_silence_is_replaced():
    member, app = Member(), web.Application()
    app.router.add_post("/v3/{path:.*}", member.answer)
    runner = web.AppRunner(app, handler_cancellation=True)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    store = EtcdStore([f"http://root:secret@127.0.0.1:{runner.addresses[0][1]}"])

    async def revision():
        for _ in range(4):
            with contextlib.suppress(Unavailable):
                return (await store.snapshot("shared/")).revision
        return None

    try:
        assert await revision() == 7
        logins, member.index = member.logins, 3
        assert await revision() == 7
        assert member.logins > logins
    finally:
        await store.close()
        await runner.cleanup()
