"""Senders and readers. They record what they sent and got, and judge nothing."""

import http.client
import itertools
import json
import random
import ssl
import time
from collections import deque

from .lab import PORT
from .record import AGENCY, CAMPAIGNS, HEAVY, LIGHT, MINUTE, SLOTS

PRICES = [0, 3, 1.25, "0.0000005", "0.0000015", "17.123456789", "98765432.109876", -1, "free", None, 1_000_000_000]
BROKEN = (OSError, http.client.HTTPException)


def now():
    return int(time.time() * 1000)


def mask(indexes):
    return sum(1 << index for index in indexes)


class Client:
    """One connection. It moves to another gateway after a failure, or when it is told to."""

    def __init__(self, run, name, timeout=4):
        self.run, self.name, self.timeout, self.connection = run, name, timeout, None
        self.random, self.token = random.Random(f"{run.seed} {name}"), run.lab.token
        self.tls = ssl.create_default_context(cafile=run.lab.ca)
        self.gateways = itertools.cycle(self.random.sample(run.lab.nodes, len(run.lab.nodes)))

    def leave(self):
        if self.connection:
            self.connection.close()
        self.connection = None

    def open(self, method, path, body=None, headers=None):
        if not self.connection:
            self.gateway = next(self.gateways)
            self.connection = http.client.HTTPSConnection(self.gateway.ip, PORT, timeout=1.5, context=self.tls)
            self.connection.connect()
            self.connection.sock.settimeout(self.timeout)
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        if body is not None:
            headers["Content-Type"] = "application/json" if isinstance(body, dict) else "application/x-ndjson"
            body = (json.dumps(body) if isinstance(body, dict) else body).encode()
        self.connection.request(method, path, body, headers)
        return self.connection.getresponse()

    def call(self, method, path, body=None, headers=None):
        """Status 0 stands for no answer."""
        t0 = now()
        try:
            response = self.open(method, path, body, headers)
            status, text = response.status, response.read().decode()
            if response.will_close or status == 503 or self.random.random() < 0.01:
                self.leave()
        except BROKEN as error:
            status, text = 0, repr(error)
            self.leave()
        return {"client": self.name, "via": self.gateway.name, "t0": t0, "t1": now(), "status": status, "text": text}

    def ask(self, kind, method, path, body=None, headers=None, **notes):
        """Records a call, and returns its status and its last line of JSON."""
        entry = self.call(method, path, body, headers)
        self.run.record(kind, path=path, **entry, **notes)
        return entry["status"], json.loads(entry["text"].splitlines()[-1]) if entry["status"] else None

    def insist(self, *call, **notes):
        """Repeats a call that is safe to repeat, until it gets a definite answer."""
        while (answer := self.ask(*call, **notes))[0] in (0, 429, 500, 503):
            time.sleep(0.3)
        return answer

    def issue(self, kind, **more):
        """Asks for a token. A repeat only leaves one more behind."""
        return self.insist("token", "POST", "/v1/tokens", {"kind": kind, "name": self.name, **more})[1]["token"]

    def messages(self, kind, path, **notes):
        """Records and yields a stream's messages, until it breaks or the run ends."""
        notes |= {"client": self.name, "path": path, "t0": now()}
        try:
            response = self.open("GET", path)
            notes["via"] = self.gateway.name
            if response.status != 200:
                self.run.record(kind, **notes, t1=now(), status=response.status, text=response.read().decode())
            while not self.run.stop_reading.is_set() and (line := response.readline().decode()).endswith("\n"):
                if line.startswith("data:"):
                    message = json.loads(line[5:])
                    self.run.record(kind, **notes, t1=now(), status=message.get("status", 200), text=line[5:])
                    yield message
        except BROKEN:
            pass
        self.leave()


class Batch:
    """Events, each `copies` times under different ids. Sets of them are bit masks."""

    def __init__(self, run, name, events, copies=1):
        self.name, self.events, self.copies = name, events, copies
        self.all = self.owed = (1 << len(events) * copies) - 1
        self.doubtful = self.durable = 0
        self.repeated = False
        run.record("batch", name=name, events=events, copies=copies)

    def lines(self):
        lines = [json.dumps(event) for event in self.events]
        if self.copies == 1:
            return lines
        rests = [line.removeprefix('{"id": "') for line in lines]
        return [f'{{"id": "{copy}.{rest}' for rest in rests for copy in range(self.copies)]

    def post(self, client, give_up):
        """Sends what is owed. With `give_up`, events that were only ever refused are dropped, and must never count."""
        lines = self.lines()
        sent = range(len(lines)) if self.owed == self.all else [i for i in range(len(lines)) if self.owed >> i & 1]
        path = "/v1/events?wait=30ms" if client.random.random() < 0.03 else "/v1/events"
        entry = client.call("POST", path, "\n".join([lines[i] for i in sent]))
        answer = json.loads(entry["text"]) if entry["status"] else {}
        outcome = {"pending": 0, "refused": 0, "unconfirmed": 0}
        if "saved" in answer and not answer["rejected"]:
            outcome = {name: mask(sent[i] for i in answer[name]) for name in outcome}
            entry |= {"text": "", "saved": answer["saved"], "receipt": answer["receipt"]}
            if "mark" in answer:  # The old release gives none.
                entry["marked"] = answer["mark"] is not None
                client.run.marks += [answer["mark"]] * entry["marked"]
        else:
            outcome["refused" if "title" in answer else "unconfirmed"] = self.owed
        client.run.record("post", batch=self.name, sent=self.owed, **outcome, **entry)
        self.doubtful |= outcome["unconfirmed"]
        self.durable |= self.owed & ~outcome["refused"] & ~outcome["unconfirmed"]
        self.owed = (outcome["refused"] | outcome["unconfirmed"]) & (self.doubtful if give_up else self.all)
        return answer.get("receipt")


def event(client, name, advertiser, kinds, age=0):
    pick = client.random.choice
    user = client.random.randrange(200)
    return {
        "id": name,
        "type": pick([kind for kind in kinds if kind != "conversion" or client.run.typed.is_set()]),
        "advertiser": advertiser,
        "campaign": pick(CAMPAIGNS),
        "time": max(now() - age, client.run.first),
        "publisher": f"p{client.random.randrange(6)}",
        "user": f"u{user}",
        "country": ["DE", "JP", 7, None, ""][user % 5],
        "price": pick(PRICES),
        "bid": client.random.randrange(1000) / 8,
        "slot": client.random.randrange(SLOTS),
    }


def send(client):
    """Ordinary traffic: live, early and late events, resends, and duplicates with another time and campaign."""
    run, chance = client.run, client.random
    owed, whole, receipts = deque(), [], deque()
    kinds = ["impression"] * 5 + ["click"] * 2 + ["conversion"]
    for serial in itertools.count():
        began, batches = time.time(), [owed.popleft() for _ in range(min(len(owed), 2))]
        if not run.stop_sending.is_set():
            name = f"{client.name}-{serial}"
            oldest = chance.choice([1] * 12 + [20_000] * 3 + [now() - run.first])
            ages = [chance.randrange(-min(oldest, 5000), oldest) for _ in range(40)]
            events = [event(client, f"{name}-{i}", chance.choice(LIGHT), kinds, age) for i, age in enumerate(ages)]
            events.append(events[0] | {"type": "impression" if events[0]["type"] != "impression" else "click"})
            batches.append(Batch(run, name, events))
            if whole and chance.random() < 0.2:
                again = whole.pop(chance.choice([-1, chance.randrange(len(whole))]))
                shift, again.owed = chance.choice([0, -MINUTE, MINUTE]), again.all
                again.events = [e | {"time": max(e["time"] + shift, run.first), "campaign": "c0"} for e in again.events]
                again.repeated = True
                batches.append(again)
        elif not batches and not receipts:
            return
        for batch in batches:
            if receipt := batch.post(client, give_up=chance.random() < 0.2):
                receipts.append(receipt)
            if batch.owed:
                owed.append(batch)
            elif batch.durable == batch.all and not batch.repeated:
                whole.append(batch)
        while receipts and serial % 5 == 0:
            status, answer = client.ask("receipt", "GET", f"/v1/receipts/{receipts[0]}", receipt=receipts[0])
            if status in (0, 429, 503) or (status == 200 and not answer["saved"]):
                break
            receipts.popleft()
        time.sleep(max(0, began + 0.2 - time.time()))


def flood(client):
    """One advertiser's trickle, which in a surge is all that the connection takes."""
    run = client.run
    for serial in itertools.count():
        name = f"{client.name}-{serial}"
        age = 90_000 if client.random.random() < 0.01 else 0
        sample = event(client, name, HEAVY, ["impression"] * 9 + ["conversion"], age)
        batch = Batch(run, name, [sample], client.random.choice([300, 4000]) if run.surge.is_set() else 100)
        for _ in range(2 if client.random.random() < 0.1 else 1):
            batch.owed = batch.all
            while batch.owed:
                batch.post(client, give_up=True)
                time.sleep(0.1 if batch.durable != batch.all else 0)
        if run.stop_sending.wait(0 if run.surge.is_set() else client.random.uniform(0, 2)):
            return


def poll(client, advertiser, with_cursor):
    run, cursor = client.run, 0
    while not run.stop_reading.wait(0.4):
        if run.typed.is_set() and advertiser in AGENCY and client.token == run.lab.token:
            client.token = client.issue("agency", advertisers=AGENCY)
        view = run.typed.is_set() and client.random.random() < 0.3
        first = client.random.choice([run.first, now() // MINUTE * MINUTE - MINUTE])
        path = run.counts(advertiser, first) + "&view=geo" * view + f"&after={cursor}" * with_cursor
        status, answer = client.ask("poll", "GET", path, advertiser=advertiser)
        if status == 200:
            cursor = max(cursor, answer["cursor"])


def poll_wide(client):
    while not client.run.stop_reading.wait(5):
        if client.run.typed.is_set():
            advertiser = client.random.choice(LIGHT)
            start = (now() // MINUTE - client.random.randrange(3)) * MINUTE
            path = f"/v1/counts?advertiser={advertiser}&from={start}&to={start + MINUTE}&view=wide"
            client.ask("wide", "GET", path, advertiser=advertiser)


def stream(client, advertiser, options):
    run, cursor = client.run, 0
    while not run.stop_reading.wait(0.5):
        if "view" in options and not run.typed.is_set():
            continue
        path = f"/v1/counts/stream?advertiser={advertiser}&from={run.first}&after={cursor}{options}"
        for message in client.messages("stream", path, advertiser=advertiser):
            cursor = max(cursor, message.get("cursor", 0))


def read_network(client, top, how):
    """Polls or streams all advertisers together, with a reader's token."""
    run, cursor = client.run, "0"
    run.typed.wait()
    client.token = client.issue("reader")
    while not run.stop_reading.wait(1):
        path = f"?all=true&top={top}&from={run.first}" + f"&after={cursor}" * (how != "plain")
        if how == "stream":
            for message in client.messages("network", f"/v1/counts/stream{path}"):
                cursor = message.get("cursor", cursor)
        else:
            answer = client.ask("network", "GET", f"/v1/counts{path}&to={run.end()}")[1]
            cursor = (answer or {}).get("cursor", cursor)


def pace(client):
    client.run.typed.wait()
    client.token = client.issue("pacing")
    while not client.run.stop_reading.wait(0.5):
        for _ in client.messages("states", "/v1/spend/stream"):
            if client.random.random() < 0.02:
                client.leave()
                break


def ask_marks(client):
    """Asks about the marks that this process was given: new and old ones under way, and in the end about all."""
    run = client.run

    def ask(marks):
        status, answer = client.ask("marks", "POST", "/v1/marks", {"marks": marks}, asked=len(marks))
        return status == 200 and "unknown" not in answer["marks"]

    while not run.stop_sending.wait(1):
        if run.typed.is_set() and run.marks:
            ask(run.marks[-50:] + client.random.choices(run.marks, k=50))
    for start in range(0, len(run.marks), 256):
        while not ask(run.marks[start : start + 256]):
            time.sleep(0.3)


def follow(client, kind, path, start):
    """Follows the feed or spend by its cursor, up to a whole answer after the run's end."""
    query = start
    while True:
        last = client.run.stop_reading.wait(0.7)
        status, answer = client.ask(kind, "GET", path + query)
        if status == 200:
            query = start if kind == "spend" and client.random.random() < 0.1 else f"?after={answer['cursor']}"
        if last and status not in (0, 429, 503) and not answer.get("more"):
            return
