# Bug 356: `consume` sent nothing behind a proxy that passes on only events

## Who found it

A model that tested the fixes of the clients.

## How it showed

HAProxy answers 503 for a path without a backend. With `--make-ids`, or one odd campaign name, `consume` delivered 0 of 100
events, and waited for ever. 0.3.0 delivered all.

## Cause

The fixes of bugs 84 and 305 ask the cluster before they send. They go on without an answer if events are taken, but took every
503 for an outage, and never looked.

## Fix

A 503 without a gateway's problem is treated like a proxy's 403 or 404: if events are taken and the question fails again, the
consumer goes on.

## Test

`tests/loading/test_proxy_for_events_alone.py`.

## Options and wrong guesses

A proxy that drops the connection, as nginx does for 444, still looks like an outage, by the code. That was not tried.

## Cost

If a proxy fails a question twice while it passes events in between, that check is left out.

## Since 0.5.0

The loaders' questions and their tests are gone, and [the user says whether to clean](../cleaning-is-declared.md).
