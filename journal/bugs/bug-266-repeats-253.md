# Bug 266: a block that was ordered without leaders

## Who found it

A model that tested the core.

## How it showed

As [bug 253](bug-253-block-ordered-without-leaders.md), which another tester had just found, and also with killed nodes under
etcd.

## Cause

The same.

## Fix

The same.

## Test

The same.

## Options and wrong guesses

None.

## Cost

None.
