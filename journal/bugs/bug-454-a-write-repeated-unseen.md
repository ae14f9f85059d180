# Bug 454: aiohttp repeated a write unseen

The history check of an upgrade failed `spend` once: an answer used prices that, by the record, nobody had sent yet.

## Cause

A `PUT` of rates reached a gateway that was stopping. It took effect at 39.261 s, and the connection ended without an answer.
aiohttp then sends an idempotent request once more, by itself, and reports only that attempt. It found the port closed, so the record said "not sent".
The cluster's answer was right, and the record was wrong.

Our first guess was [bug 453](bug-453-rates-set-twice.md) on a gateway of 0.4.0. The history of the rates showed one entry, set during the call that was "not sent".

The Python client, and so every command, had the same flaw, also in 0.4.0. Its hidden copy got 412, since the first had raised the version. The client
knew of no copy in doubt, so it took that for a rival's change, and wrote again. That could set first rates twice, or undo a real rival's change.

## Fix

A middleware turns the two errors after which aiohttp repeats into one after which it doesn't, for every method but `GET`. The client's own rules for a request in doubt then apply.
The checker does the same, and so records each attempt. Its limits, load, seed and rules are unchanged.

| Option | |
|---|---|
| Set the session's `_retry_connection` | It is private, and reads would lose their harmless repeat on a stale connection. |
| Count every failed `PUT` as in doubt | The checker would be less strict, and the client would still miss a hidden copy that got an answer. |
| A middleware | Chosen. It is public since aiohttp 3.12, which we require. |

Requests to etcd and events use `POST`, which aiohttp never repeats. `tests/client/test_lost_answers.py` and `tests/history_check/test_recording.py` fail without the fix.
