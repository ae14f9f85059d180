# Bug 351: `cluster remove` reported success at a proxy's 404

## Who found it

A model that tested the fixes of restores and copied folders.

## How it showed

A proxy answered the request with its own 404. The command said Removed and exited with 0, and the node was still a member.

## Cause

The fix of bug 331 took any 404 for a removal whose first answer was lost.

## Fix

After a 404 the command looks whether the node is still listed.

## Test

`tests/cli/test_remove_behind_a_proxy.py`.

## Options and wrong guesses

A proxy's 404 could be told by its body, but the list says what matters.

## Cost

None.
