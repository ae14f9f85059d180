"""Browsers that use tracking links, and the faults of the collector that answers them.

A hit is recorded as a post of one event, so every promise about events is checked for it too.
"""

import itertools
import re
import time

import jwt

from .clients import BROKEN, event, now
from .record import BROWSED

AGENT = "A browser"
USUAL = {"impression": 200, "click": 302}


def hit(client, method, kind, ticket, due, **headers):
    """Whether the collector says that it has queued the event. `due` has the answers that it may give."""
    t0, status, queued = now(), 0, False
    try:
        response = client.open(method, f"/t/{kind}/{ticket}", headers={"User-Agent": AGENT, **headers})
        status, queued = response.status, response.getheader("Kestrel-Queued") == "true"
        response.read()
    except BROKEN:
        client.leave()
    client.run.record("hit", t0=t0, t1=now(), status=status, queued=queued, due=[*due, (0, False)])
    return queued


def count(client, sample, ticket):
    """Unlike a real browser it tries until the event is queued, so that the record has no doubt left in the end."""
    name, usual, queued = f"{sample['id']} {sample['type']}", USUAL[sample["type"]], False
    due = [(usual, True), (302 if usual == 302 else 503, False)]
    client.run.record("batch", name=name, events=[sample], copies=1)
    while not queued:
        t0, queued = now(), hit(client, "GET", sample["type"], ticket, due)
        outcome = {"pending": int(queued), "unconfirmed": int(not queued), "refused": 0, "status": 202 * queued}
        client.run.record("post", batch=name, client=client.name, sent=1, t0=t0, t1=now(), **outcome)
        time.sleep(0 if queued else 0.2)


def browse(client):
    run, chance, used = client.run, client.random, []
    client.gateways = itertools.repeat(run.lab.collector)
    for serial in itertools.count():
        if run.stop_sending.wait(0.05):
            return
        sample = event(client, f"{client.name}-{serial}", BROWSED, list(USUAL), chance.choice([0, 0, 90_000]))
        kind, key = sample["type"], run.lab.ticket_key
        claims = {name: value for name, value in sample.items() if name != "type"}
        claims |= {"exp": now() // 1000 + 86_400, "url": "https://shop.example/"}
        uncounted, way = [(USUAL[kind], False)], chance.randrange(20)
        if way == 0:
            hit(client, "GET", kind, sign(claims, key[::-1]), [(403, False)])
        elif way == 1:
            hit(client, "HEAD", kind, sign(claims, key), uncounted)
        elif way == 2:
            hit(client, "GET", kind, sign(claims, key), uncounted, **{"Sec-Purpose": "prefetch"})
        elif way == 3:
            hit(client, "GET", kind, sign(claims | {"exp": now() // 1000 - 600}, key), uncounted)
        elif way < 8 and used:
            count(client, *chance.choice(used))
        else:
            used.append((sample, sign(claims, key)))
            count(client, *used[-1])


def sign(claims, key):
    return jwt.encode(claims, jwt.Key.from_secret(key), "HS256")


def harm_collector(client, visitors):
    """Kills it or cuts its power, often while it holds events that it could not send. In the end it must send all."""
    run, chance, collector = client.run, client.random, client.run.lab.collector
    while not run.stop_sending.wait(chance.uniform(10, 30)):
        is_cut_off, harm = chance.random() < 0.5, chance.choice(["kill", "power cut", "power cut"])
        with run.step("collector", f"{harm} of the collector", cut_off=is_cut_off):
            if is_cut_off:
                for node in run.lab.nodes:
                    collector.drop(node.ip)
                time.sleep(chance.uniform(2, 8))
            if harm == "kill":
                collector.kill()
                time.sleep(0.5)
                collector.start()
            else:
                collector.cut_power()
                collector.boot()
            collector.heal()
    run.join("the last hits", [visitors])
    client.gateways = itertools.repeat(collector)
    run.until(
        "emptying the queue",
        lambda: re.search(r"(?m)^kestrel_collect_waiting 0", client.call("GET", "/metrics")["text"]),
    )
