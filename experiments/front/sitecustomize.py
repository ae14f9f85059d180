"""Turns the front's levers off, one by one, for timing them beside their controls.

WITHOUT=strain,outbox PYTHONPATH=experiments/front python -m benchmarks.capacity 600000 --tls

TRACE names a file for `by_second.py`. HOLD_S, SLOWEST_S and SPARE_S turn on the prototypes of
`journal/tracing-capacity.md`.
"""

import os
import sys

without = os.environ.get("WITHOUT", "").split(",")
if "kestrel.gateway.serving_process" in sys.orig_argv or sys.orig_argv[1:4] == ["-m", "kestrel", "node"]:
    from kestrel.http import frames, outbox
    from kestrel.load import strain
    from kestrel.net import connection

    if "strain" in without:
        strain.Strain.update = lambda *_: 0.0
    if "ease" in without:
        strain.Strain.update = lambda *_: 1.0
    if "HOLD_S" in os.environ:

        def update(self, runnable_s, now, update=strain.Strain.update):
            fallen = getattr(self, "held", 0.0) - (now - self._updated_at) / float(os.environ["HOLD_S"])
            self.held = max(fallen, update(self, runnable_s, now))
            return self.held

        strain.Strain.update = update
    if "SLOWEST_S" in os.environ:
        from kestrel.serving import rounds

        rounds.SLOWEST_UPDATE_S = float(os.environ["SLOWEST_S"])
    if "outbox" in without:
        outbox.Outbox.writer_for = lambda self, local: local.write
    if "pass" in without:
        frames.lasting = lambda *_: None
    if "slices" in without:
        connection._ENCRYPTED_BYTES = 1 << 40
    if "node" in sys.orig_argv:
        from kestrel.gateway import balance
        from kestrel.ingest import linger

        if "TRACE" in os.environ:
            import tracing  # noqa: F401
        if "SPARE_S" in os.environ:
            from kestrel.workers import pool, priority

            priority.SPARE_S = float(os.environ["SPARE_S"])
            if "haste" in without:
                pool._Worker._steps_can_wait = lambda _: True
        if "direct" in without:
            from kestrel.storage import direct

            direct.append_direct = lambda *_: None
        if "trim" in without:
            from kestrel.workers import memory

            memory.RELEASE_EVERY_S = 1e6
        if "balance" in without:
            balance.BUSY = 9
        for each in without:
            if each.startswith("linger="):
                linger.Linger.update = lambda self, *_, s=float(each[7:]): setattr(self, "period_s", s)
if "nice" in without:
    os.nice = lambda by, nice=os.nice: nice(15 if by == 5 else by)
