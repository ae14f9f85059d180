# Bug 10: cluster wait passes with rotten copies

## Who found it

A model that tested the operator's tools.

## How it showed

Two of three copies of an archive had a flipped bit. `cluster wait` passed, the third disk was replaced as the runbook says, and
the archive was lost.

## Cause

The census asked each holder to look its files up. Only the scrubber read them, and a pass of that can take days.

## Fix

Once nothing is known to be missing, the census has every holder read and verify all its copies (`files/rereading.py`). A reading
counts only if it began after the wait did. It goes on between polls, so the command says how long it has waited. What is damaged
is replaced before the wait ends.

## Test

`tests/control/test_rotten_files.py::test_the_wait_ends_only_once_rotten_copies_are_replaced`, which failed before.

## Options and wrong guesses

Trusting a file whose times haven't changed would pass the tester's script, whose flips are writes, and miss real rot. Keeping a
reading valid for a while would save little in a rolling restart, since a restarted node has forgotten its own. Letting the
gateway remember when the questions began fails when the polls go to different gateways.

Objects in a bucket became [bug 235](bug-235-changed-objects.md). Copies of up to 1 MiB are read through the page cache, as the scrubber
reads them.

## Cost

Each `cluster wait` reads every disk once, at the pace of repairs, also before a mere restart. On large disks that takes about as
long as refilling one. A caller of `POST /v1/census` without `waited_ms` gets a reading that ended up to 10 s ago.
