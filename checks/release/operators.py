"""What staff do meanwhile: replays, resizes, rates and invoices."""

import itertools
import json
import time

from .clients import event, now
from .record import ADVERTISERS, AGENCY, BUDGETED, CAMPAIGNS, HEAVY, LIGHT, MINUTE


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


def set_budget(client, advertiser):
    """Backdates a daily budget that is about to run out, or just has."""
    spend = client.insist("amount", "GET", f"/v1/spend?advertiser={advertiser}")[1]
    for own in spend["advertisers"]:
        limit = (
            f"{float(own['campaigns'].get(CAMPAIGNS[0], {}).get('amount', 0)) * client.random.uniform(0.98, 1.04):.2f}"
        )
        edit, t0 = {"from": client.run.first, "campaigns": {CAMPAIGNS[0]: {"budgets": {"day": limit}}}}, now()
        versioned(client, "put", "PATCH", f"/v1/advertisers/{advertiser}/rates", {"edits": [edit]})
        client.run.record("budget", advertiser=advertiser, limit=limit, t0=t0, t1=now())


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
        if advertiser in BUDGETED and run.typed.is_set():
            set_budget(client, advertiser)
    run.stop_reading.wait()
    issue(run.last)
    listed = client.insist("invoices", "GET", f"/v1/invoices?advertiser={advertiser}", advertiser=advertiser)[1]
    client.timeout = 120
    client.leave()
    if advertiser != HEAVY:
        client.insist("verify", "POST", f"/v1/invoices/{client.random.choice(listed['invoices'])['id']}/verify")


def try_tokens(client):
    """Issues, uses and revokes tokens. Each request notes what its token must get while it is valid."""
    run, revoked = client.run, []
    run.typed.wait()

    def attempt(kind, token, revoked_at):
        advertiser, client.token = client.random.choice(LIGHT), token
        path, unsent = run.counts(advertiser, run.first), event(client, "forbidden", advertiser, ["impression"])
        requests = [(200 if kind == "reader" or advertiser in AGENCY else 403, "GET", path)] * 3
        requests += [(200 if kind == "reader" else 403, "GET", path.replace(f"advertiser={advertiser}", "all=true"))]
        requests += [(403, "GET", path.replace("counts", "log")), (403, "POST", "/v1/events", json.dumps(unsent))]
        due, *request = client.random.choice(requests)
        client.leave()
        client.ask("access", *request, due=due, revoked_at=revoked_at)
        client.token = run.lab.token

    while not run.stop_sending.wait(2):
        kind = client.random.choice(["reader", "agency"])
        token = client.issue(kind, **{"advertisers": AGENCY} if kind == "agency" else {})
        for _ in range(5):
            attempt(kind, token, None)
        client.insist("token", "DELETE", f"/v1/tokens/{token.split('.')[2]}")
        revoked.append((kind, token, now()))
        for each in revoked[-3:] + client.random.choices(revoked, k=2):
            attempt(*each)


def watch(client):
    while not client.run.stop_reading.wait(1):
        status, answer = client.ask("status", "GET", "/v1/status")
        if status == 200:
            client.run.lab.logs = [log for home in answer["partitions"] for log in [home, *home.get("stripes", [])]]
