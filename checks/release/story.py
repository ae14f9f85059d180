"""One run: an upgrade, resizes by hand and surges, all under load and faults, and then the final reads."""

import contextlib
import multiprocessing
import os
import random
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from . import browsers, clients, faults, operators
from .clients import Client, now
from .lab import Lab
from .record import ADVERTISERS, BROWSED, HEAVY, LIGHT, MINUTE, Recorder

NEW = Path(sys.executable).with_name("kestrel")
PATIENCE_S = 150


class Run:
    def __init__(self, options):
        self.options, self.seed, self.random = options, options.seed, random.Random(options.seed)
        self.lab = Lab(options, options.old or NEW)
        self.first, self.last = (now() // MINUTE - 6) * MINUTE, None
        self.typed, self.surge, self.stop_sending, self.stop_reading = (multiprocessing.Event() for _ in range(4))
        self.by_hand, self.marks = threading.Lock(), []
        self.record = Recorder(options.folder, "story")

    def end(self):
        return self.last or (now() // MINUTE + 2) * MINUTE

    def counts(self, advertiser, first):
        return f"/v1/counts?advertiser={advertiser}&from={first}&to={self.end()}"

    @contextlib.contextmanager
    def step(self, kind, name, **notes):
        print(time.strftime("%T"), name, *notes.values(), flush=True)
        t0 = now()
        try:
            yield
        finally:
            self.record(kind, name=name, t0=t0, t1=now(), **notes)

    def command(self, *words):
        t0 = now()
        command = ["timeout", str(PATIENCE_S), NEW, *words]
        done = subprocess.run(command, env=self.lab.environment, capture_output=True, text=True)
        self.record("command", words=words, t0=t0, t1=now(), code=done.returncode, text=done.stdout + done.stderr)
        return done.returncode == 0

    def until(self, what, condition):
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{what} took over {PATIENCE_S} s")
            time.sleep(0.3)

    def cluster(self, *words):
        self.until(" ".join(words), lambda: self.command("cluster", *words))

    def thread(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.record("broken", text=traceback.format_exc())
                raise

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def threads(self, name, jobs):
        return [self.thread(job[0], Client(self, f"{name}{i}"), *job[1:]) for i, job in enumerate(jobs)]

    def process(self, name, jobs):
        def work():
            self.inherited, self.record = self.record, Recorder(self.options.folder, name)
            for thread in self.threads(name, jobs):
                while thread.is_alive() and not self.abandon.is_set():
                    thread.join(0.5)
            self.record.close()

        process = multiprocessing.get_context("fork").Process(target=work)
        process.start()
        return process

    def join(self, what, workers):
        self.until(what, lambda: not any(worker.is_alive() for worker in workers))

    def watch_host(self):
        """Notes when the host's disk stalls, which stops all machines at once. That explains, but excuses nothing."""
        with self.lab.nodes[0].image.with_name("probe").open("wb", buffering=0) as probe:
            while not self.stop_reading.wait(0.1):
                t0 = now()
                probe.write(b".")
                os.fsync(probe)
                if now() - t0 > 250:
                    self.record("stall", t0=t0, t1=now())

    def harm(self, fault):
        """Applies a fault, most often to a leader, and waits until the cluster can bear the next."""
        weights = [1 + 2 * sum(log["leader"] == node.name for log in self.lab.logs) for node in self.lab.nodes]
        node = self.random.choices(self.lab.nodes, weights)[0]
        with self.step("fault", fault.__name__, node=node.name):
            for _ in fault(self.lab, node, self.random):
                time.sleep(self.random.choice([0.5, 2, 4, 7, 7 if fault in faults.SEVERAL else 20]))
            for each in self.lab.nodes:
                if each.process.poll() is not None:
                    self.record("exit", node=each.name, fault=fault.__name__, t1=now())
                    each.start()
            self.cluster("wait")

    def flood(self):
        with self.step("phase", "surge"):
            self.surge.set()
            time.sleep(self.options.surge)
            self.surge.clear()

    def harm_in_surge(self, fault):
        surge = self.thread(self.flood)
        time.sleep(self.random.uniform(0.2, 0.8) * self.options.surge)
        self.harm(fault)
        surge.join()

    def restart(self, node, program):
        with self.step("fault", "restart", node=node.name, program=str(program)):
            node.stop()
            node.program = program
            node.start()
            self.cluster("wait")

    def upgrade(self, harm):
        nodes, old = self.random.sample(self.lab.nodes, len(self.lab.nodes)), self.options.old
        plain = [faults.kill, faults.pause, faults.cut, faults.power_cut, faults.empty_disk, faults.old_disk]
        for node in nodes[:-1]:
            self.restart(node, NEW)
            harm(self.random.choice(plain))
        self.record("gate", what=["finish-upgrade"], refused=not self.command("cluster", "finish-upgrade"))
        self.restart(nodes[-1], NEW)
        self.restart(nodes[0], old)
        self.restart(nodes[0], NEW)
        if self.options.surge_always:
            self.thread(self.flood)
            time.sleep(3)
        finishing = self.thread(self.cluster, "finish-upgrade")
        time.sleep(self.random.uniform(0.2, 0.8))
        self.harm(self.random.choice(plain + faults.SEVERAL))
        finishing.join()
        with self.step("fault", "old release", node=nodes[1].name):
            nodes[1].stop()
            nodes[1].program = old
            nodes[1].start()
            self.record("gate", what="the old release", refused=nodes[1].process.wait(60) != 0)
            self.restart(nodes[1], NEW)

    def play(self):
        harm = self.harm_in_surge if self.options.surge_always else self.harm
        time.sleep(10)
        if self.options.old:
            self.upgrade(harm)
        self.cluster("set", "--add-type", "conversion")
        self.typed.set()
        todo = [faults.BY_NAME[name] for name in self.random.sample(self.options.faults, len(self.options.faults))]
        for fault in todo[self.options.surges :]:
            time.sleep(self.random.uniform(0, 4))
            harm(fault)
        with self.step("phase", "no faults"):
            time.sleep(25)
        with self.by_hand:
            self.cluster("spread", HEAVY, "--over", "1")
            self.cluster("spread", HEAVY, "--over", "auto")
            with self.step("phase", "by load"):
                for fault in todo[: self.options.surges]:
                    self.harm_in_surge(fault)
            if self.options.calm:
                with self.step("phase", "calm"):
                    time.sleep(self.options.calm)

    def read_all(self):
        client = Client(self, "final", timeout=PATIENCE_S)
        for advertiser in ADVERTISERS:
            for view in "", "&view=geo":
                path = self.counts(advertiser, self.first) + view

                def exact(path=path, advertiser=advertiser):
                    windows = client.insist("poll", "GET", path, advertiser=advertiser)[1]["windows"]
                    return all(window["kind"] == "exact" for window in windows)

                self.until("closing", exact)
                client.insist("total", "GET", path + "&step=total", advertiser=advertiser)
        for top in 0, 3, 100:
            client.insist("network", "GET", f"/v1/counts?all=true&top={top}&from={self.first}&to={self.last}")
        self.stop_reading.set()
        for advertiser in BROWSED, *LIGHT:
            path = self.counts(advertiser, self.first).replace("counts", "log")
            client.insist("log", "GET", path, advertiser=advertiser)
        client.insist("verify", "POST", "/v1/audit", {"advertiser": LIGHT[0], "from": self.first, "to": self.last})

    def go(self):
        self.abandon, senders, readers = multiprocessing.Event(), [], []
        polls = [(clients.poll, name, cursor) for name in ADVERTISERS for cursor in (False, True)]
        polls += [(clients.follow, "feed", "/v1/changes", f"?from={self.first}")]
        polls += [(clients.follow, "spend", "/v1/spend", ""), (clients.poll_wide,)]
        polls += [(clients.read_network, 3, "cursor"), (clients.read_network, 0, "plain")]
        kinds = ["", "&delta=true", "&view=geo"]
        streams = [(clients.stream, name, kind) for name in ADVERTISERS[-4:] for kind in kinds]
        streams += [(clients.read_network, 3, "stream"), (clients.read_network, 100, "stream"), (clients.pace,)]
        floods = [(clients.flood,)] * self.options.floods + [(clients.ask_marks,)]
        try:
            self.cluster("wait")
            self.lab.start_collector(NEW, Client(self, "collector").issue("ingest"))
            senders = [self.process("send", [(clients.send,)] * 8 + [(clients.ask_marks,)])]
            senders += [self.process(f"flood{name}", floods) for name in "ab"]
            senders.append(visitors := self.process("browser", [(browsers.browse,)] * 4))
            readers = [self.process("poll", polls), self.process("stream", streams)]
            staff = self.threads("staff", [(operators.replay,), (operators.resize,), (operators.try_tokens,)])
            staff += self.threads("collector", [(browsers.harm_collector, visitors)])
            billing = self.threads("bill", [(operators.watch,)] + [(operators.bill, name) for name in ADVERTISERS])
            self.thread(self.watch_host)
            self.play()
            with self.step("phase", "settling"):
                self.stop_sending.set()
                last = ((now() + 10_000) // MINUTE + 1) * MINUTE
                self.join("saving the last events and orders", senders + staff)
                self.last = last
                self.read_all()
                self.join("the last reads and invoices", readers + billing)
        except Exception:
            traceback.print_exc()
            self.record("broken", text=traceback.format_exc())
        finally:
            self.record("run", first=self.first, last=self.last, options=repr(self.options))
            self.abandon.set()
            for process in senders + readers:
                process.join()
            self.record.close()
            self.lab.close()
