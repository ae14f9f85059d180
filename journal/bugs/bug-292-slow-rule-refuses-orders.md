# Bug 292: a rule that loads slowly got every order refused

## Who found it

A model that tested the fixes of epochs and plugins.

## How it showed

A rule in force had come to load in 2 s. An unrelated block got 422 at each node that had not screened events.

## Cause

An order's check allowed a rule's first call 0.25 s.

## Fix

The first call gets 8 s, and a second one the usual allowance, so a rule that stays slow is still refused. The check runs in the
lane of lists, so live events no longer wait for it.

## Test

`tests/node/test_slowly_loading_rules.py`.

## Options and wrong guesses

Allowing 8 s in the old lane would have let an order with a hanging rule hold up saving. Giving the time only to rules in force
would have left bug 322.

## Cost

An order with a hanging rule takes 8 s to be refused, and orders with long lists wait behind it at that node. Nodes and the
screening worker load a new rule while live events wait: with a load of 2 s, one request took 4.4 s on two idle cores, and 7.5 s on
busy ones. The others took 0.1 s at most.
