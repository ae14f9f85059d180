# Bug 311: one live event stopped a partition after a replay had given up an identity

## Who found it

The model that tested rules, epochs and plugins.

## How it showed

A replay gave up an identity in its own minutes. One live event on which it raised then ended the nodes, and no order freed them.

## Cause

An earlier fix made such an exemption reach to the end of the log. The leader took that for a suspension in all minutes, and stopped
trying the identity, which counting still called.

## Fix

The leader leaves out a trial only in the minutes that a suspension covers. A partition that is stopped already is freed as under
[bug 324](bug-324-definition-fails-on-a-part.md), if the identity raises.

## Test

The last test of `tests/node/test_hanging_identities.py`.

## Options and wrong guesses

None.

## Cost

None.
