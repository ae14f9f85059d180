# Bug 341: lifting a rule that had come to hang on everything hung the nodes

## Who found it

A tester's model suspected it, and the model that fixed epochs reproduced it.

## How it showed

A rule in force began to hang on every call. Events were refused, as documented. After an order had lifted it, nodes stopped
answering.

## Cause

At each new epoch a node compiles all that its schedule names, on its loop, and that called each rule on the bare event.

## Fix

A process makes that call once for each rule and its parameters.

## Test

The last test of `tests/node/test_slowly_loading_rules.py`.

## Options and wrong guesses

Suspending such a rule would let all fraud pass for what may be one machine's trouble, so events are still refused until it is
lifted. Its own minutes can't be counted without it, and a node that starts calls it again: a rule must keep working while an epoch
in retention names it.

## Cost

None.
