# Bug 103: later processes used a certificate that the node had refused

## Who found it

A model that tested the part "serving".

## How it showed

After an unusable certificate was put in place, the node kept the old one, but any relay that started later served the new one.
With a wrong `ca.pem`, a replaced serving process failed every poll.

## Cause

A process that starts has nothing older to keep, so it took whatever the files held.

## Fix

The node remembers the bytes that it loaded, and gives them to each child as that starts. The child then follows the files with
the node's own check. All contexts are made from those bytes, in memory files, so a file that changes between the check and the
load can't slip in either.

## Test

`tests/net/test_refused_certificates.py`, for a relay and for a serving process.

## Options and wrong guesses

Sending the bytes with each briefing would repeat a bundle of authorities twice a second. A copy on disk would leave a second
private key behind.

## Cost

None measured.
