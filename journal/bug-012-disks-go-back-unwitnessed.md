# Disks that all went back to a time when etcd was down looked sound

**Status:** fixed if a gateway that acknowledged the lost events survives, or its disk does. No fix is possible if nothing does.

**Found by** a model that tested the log, from a caveat in `docs/guarantees.md`. With etcd down, all three folders were copied,
100 more events were saved, and the copies were put back. Those events vanished with no alarm.

**Cause.** Only the metadata store witnessed how far a log had come.

## Fix

A gateway remembers the newest committed position that it has seen in each partition (`cluster/acknowledged.py`).

- When the store returns from an outage, the gateway raises any witness that is behind. Replicas need the store to start, and then wait
  a second, so the gateway normally comes first. The partition then waits, and status says that the disks are outdated.
- If a takeover came first, the route records where it sealed the log. A gateway that saw a later position raises an alarm in status,
  until it is restarted. This also covers the witness's lag while the store is up.
- While the store is down, the gateway also writes these positions to its own disk each second, and reads them when it starts. The
  argument below did not cover a gateway that goes down with the replicas, but whose disk is not put back.

Receipts and cursors from the lost stretch already got errors, since such a takeover skips positions.

| Option, weighed on paper | Verdict |
|---|---|
| Gateways write the witness whenever a leader falls silent | Each write makes a takeover's swap fail, and there can be a thousand gateways. |
| A takeover asks the gateways | It can't wait for those that are gone, nor know which those are. |
| An alarm for any cursor from a skipped stretch | Cursors are not signed, so any reader could raise it. |

## Why the rest can't be fixed

Take two histories. In one, the power fails at the moment of the copy. In the other, more events are saved, and every disk is then put
back. With etcd down throughout and no process surviving, both leave the same bytes everywhere. The first must end by itself, so the
second does too. The only way out is to stop saving while etcd is down. The tester's script is this case, and still shows the loss.

## Tests

`tests/node/test_gateway_as_witness.py` has both orders, a gateway that restarts, and no alarm after a plain power cut.
`tests/known_bugs/test_012_disks_go_back_unwitnessed.py` has the case without a survivor, and is expected to fail.
