# Bug 317: `consume` ended at a proxy's passing 404 or 403

## Who found it

A model that tested the clients and connectors.

## How it showed

A proxy answered so for 2 s, and the command exited with 1. Nothing was lost.

## Cause

The fix of bug 72 made only the Python sender wait out such answers.

## Fix

`consume` waits too, and names the answer in each report. Only a gateway's own refusal of the token ends it. Its questions
about the log wait as well, unless the proxy takes events meanwhile: then it passes on nothing else, and they are left out.

## Test

`test_it_waits_out_a_proxys_passing_error` in `tests/loading/test_kafka_losses.py`.

## Options and wrong guesses

Waiting only after a first success would still end a consumer that restarts during the outage.

## Cost

With a wrong address it now reports that for ever, where it used to exit.
