import asyncio
import socket
import threading
from collections import Counter

import pytest
import uvloop

from kestrel import hosts
from kestrel.errors import Invalid


@pytest.mark.parametrize(
    ("text", "host"),
    [
        ("::", ""),
        ("[::]", ""),
        ("0:0:0:0:0:0:0:0", ""),
        ("[2001:DB8:0::1]", "2001:db8::1"),
        ("fe80::1%eth0", "fe80::1%eth0"),
        (" 192.0.2.1\n", "192.0.2.1"),
        ("K1.Example.", "k1.example."),
        ("compose_kestrel_1", "compose_kestrel_1"),
        ("zürich.example", "xn--zrich-kva.example"),
    ],
)
def test_ordinary_spellings_of_a_host_are_taken(text, host):
    assert hosts.host_of(text, "--host") == host


@pytest.mark.parametrize("text", ["k1:7400", "https://k1", "[::1]:7400", "192.0.2.0/24", "k1, k2", "*", "a..b"])
def test_anything_else_is_refused_by_the_settings_name(text):
    with pytest.raises(Invalid, match="--advertise must be a host"):
        hosts.host_of(text, "--advertise")


@pytest.fixture
def names(monkeypatch):
    """Stands in for the name server. A name that it lacks gets no answer until the test ends."""
    known, ended, numeric = {"asked": Counter()}, threading.Event(), socket.getaddrinfo

    def getaddrinfo(host, port, type, flags=0):
        if not flags:
            known["asked"][host] += 1
            if host not in known:
                ended.wait()
            host = known.get(host, host)
        return numeric(host, port, type=type, flags=socket.AI_NUMERICHOST)

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    yield known
    ended.set()


def test_dead_machines_names_hold_up_no_other_look_up(names):
    async def run():
        names["sound.test"] = "127.0.0.2"
        dead = [asyncio.create_task(hosts.look_up(f"dead{n % 40}.test", n)) for n in range(400)]
        await asyncio.sleep(0)
        [(*_, address)] = await asyncio.wait_for(hosts.look_up("sound.test", 7401), 30)
        assert address == ("127.0.0.2", 7401) and not any(task.done() for task in dead)
        assert set(names["asked"].values()) == {1}

    uvloop.run(run())


async def test_a_name_follows_its_machine_and_outlasts_the_name_server(names):
    async def address():
        return (await hosts.look_up("moving.test", 1))[0][-1][0]

    async with asyncio.timeout(30):
        for names["moving.test"] in "127.0.0.2", "127.0.0.3":
            while await address() != names["moving.test"]:
                pass
        del names["moving.test"]
        assert await address() == "127.0.0.3"
