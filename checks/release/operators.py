"""What staff do meanwhile: replays, resizes, rates and invoices."""

import itertools
import time

from .clients import now
from .record import ADVERTISERS, HEAVY, MINUTE


def versioned(client, kind, method, path, body, headers=None):
    """Writes under `If-Version`, so that a copy which was given up can't land after a later write."""
    status, answer = 412, {"version": "?"}
    while status == 412:
        version = {"If-Version": str(answer["version"])}
        status, answer = client.insist(kind, method, path, body, version | (headers or {}))
    return status, answer


def replay(client):
    """Orders whole sets of rules, sums and views, each once the last is active."""
    run, chance, viewed = client.run, client.random, False
    for serial in itertools.count():
        if run.stop_sending.wait(chance.uniform(5, 25)):
            return
        rules = {"block_publishers": [f"p{chance.randrange(6)}"], "max_clicks_per_user": chance.randint(2, 6)}
        order, headers = {"note": f"order {serial}", "rules": rules}, {}
        if chance.random() < 0.7:
            order["replay_from"] = chance.randrange(run.first, now() - MINUTE, MINUTE)
        if run.typed.is_set():
            summed = chance.sample(["impression", "click", "conversion"], 2)
            order["sums"] = {kind: chance.choice(["price", "bid"]) for kind in summed}
            order["views"] = {"geo": ["country"], "wide": ["slot"]} | chance.choice([{}, {"site": ["publisher"]}])
            headers["Idempotency-Key"] = order["note"]
            if not viewed:
                order["replay_from"], viewed = run.first, True
        t0 = now()
        status, answer = versioned(client, "epoch", "POST", "/v1/epochs", order, headers)
        while True:
            epochs = client.insist("epochs", "GET", "/v1/epochs")[1]["epochs"]
            if epochs[-1]["epoch"] >= answer.get("epoch", 0) and all(epoch["state"] == "active" for epoch in epochs):
                break
            time.sleep(1)
        run.record("order", order=order, t0=t0, t1=now(), epoch=answer["epoch"] if status == 202 else None)


def resize(client):
    run = client.run
    while not run.stop_sending.wait(client.random.uniform(1, 8)):
        with run.by_hand:
            if run.typed.is_set():
                order = {"advertiser": client.random.choice(ADVERTISERS), "over": client.random.choice([1, 1, 2, 3, 4])}
                client.ask("spread", "POST", "/v1/spread", order, order=order)


def set_rates(client, advertiser, start):
    def price():
        return f"{client.random.uniform(0.01, 3):.9f}"

    rates = {"currency": "USD", "cpm": price(), "cpc": price(), "campaigns": {"c1": {"cpc": price()}}}
    if client.run.typed.is_set():
        rates["prices"] = {"impression": {"of_sum": "0.001"}, "conversion": {"each": price()}}
        rates["campaigns"]["c2"] = {"prices": {"conversion": {"of_sum": price()}, "click": {"of_sum": price()}}}
    if start:
        rates["from"] = start
    t0 = now()
    versioned(client, "put", "PUT", f"/v1/advertisers/{advertiser}/rates", rates)
    client.run.record("rates", advertiser=advertiser, rates=rates, t0=t0, t1=now())


def bill(client, advertiser):
    """Changes rates, also in the past, and invoices two minutes at a time. The last invoice settles everything."""
    run, start = client.run, client.run.first

    def issue(end):
        period = {"advertiser": advertiser, "from": start, "to": end}
        period |= {"accept_missing": True} if run.typed.is_set() else {}
        return client.insist("invoice", "POST", "/v1/invoices", period, advertiser=advertiser)[0] == 200

    set_rates(client, advertiser, None)
    while not run.stop_sending.wait(client.random.uniform(5, 25)):
        if client.random.random() < 0.5:
            set_rates(client, advertiser, client.random.randrange(run.first, now() + MINUTE, MINUTE))
        elif start + 2 * MINUTE < now() and issue(start + 2 * MINUTE) and issue(start + 2 * MINUTE):
            start += 2 * MINUTE
    run.stop_reading.wait()
    issue(run.last)
    listed = client.insist("invoices", "GET", f"/v1/invoices?advertiser={advertiser}", advertiser=advertiser)[1]
    client.timeout = 120
    client.leave()
    if advertiser != HEAVY:
        client.insist("verify", "POST", f"/v1/invoices/{client.random.choice(listed['invoices'])['id']}/verify")


def watch(client):
    while not client.run.stop_reading.wait(1):
        status, answer = client.ask("status", "GET", "/v1/status")
        if status == 200:
            client.run.lab.logs = [log for home in answer["partitions"] for log in [home, *home.get("stripes", [])]]
