import uvloop


def pytest_asyncio_loop_factories(config, item):
    """Nodes run on uvloop, whose transports differ from asyncio's own."""
    return {"uvloop": uvloop.new_event_loop}
