# Bug 201: a definition was tried without its epoch's lists

## Who found it

A model that tested the core, and read the fix of bug 27.

## How it showed

A definition that parsed `ip` only when `block_ips` was set passed the trial, raised in every fold, and crashed all three nodes
again and again.

## Cause

The first fix of bug 27 built the definition with the click cap alone, to spare sending and compiling lists.

## Fix

The worker compiles the definition with all its rules, and forks a new child that inherits it. Custom rules stay in the rules, but
are not called there.

## Test

`tests/node/test_hanging_definitions.py`, whose definition needs a stored list, fails only under one, and refuses blocked clicks
in `clicker`.

## Options and wrong guesses

Compiling in the child would count a long list against the time limit.

## Cost

The worker that tries rules holds up to 16 compiled definitions.
