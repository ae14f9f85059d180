"""Runs as `python -m tests.node.hanging_up node ...`: a node whose handlers can be cancelled at a chosen await.

A request with `X-Hang-Up-At: N` is cancelled when it waits for the Nth time, as if its client had left, and gets 410.
"""

import asyncio
import runpy
import types
from functools import partial

from kestrel.http.api import Api
from kestrel.http.messages import Download, Response


@types.coroutine
def cancelled_at(wait, coroutine):
    resume, waits = partial(coroutine.send, None), 0
    while True:
        try:
            awaited = resume()
        except StopIteration as end:
            return end.value
        if (waits := waits + 1) == wait:
            asyncio.current_task().cancel()
        try:
            resume = partial(coroutine.send, (yield awaited))
        except asyncio.CancelledError as error:
            resume = partial(coroutine.throw, error)


async def whole_answer(handler, request):
    reply = await handler(request)
    if not isinstance(reply, Download):
        return reply
    return Response(b"".join([reply.stamp(0).body if reply.stamp else b"", *[chunk async for chunk in reply.chunks]]))


async def handle(handler, request):
    if "x-hang-up-at" not in request.headers:
        return await handler(request)
    try:
        return await cancelled_at(int(request.headers["x-hang-up-at"]), whole_answer(handler, request))
    except asyncio.CancelledError:
        return Response(status=410)


if __name__ == "__main__":
    route = Api.route
    Api.route = lambda api, method, path, handler, *more, **options: route(
        api, method, path, partial(handle, handler), *more, **options
    )
    runpy.run_module("kestrel", run_name="__main__")
