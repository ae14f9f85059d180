# Bug 2220: first rates from after a mistaken cut made restored history unbillable

## Who found it

A model that wrote none of the code.

## How it showed

The invoice for 1,000 restored clicks got 410, for good.

## Cause

An advertiser's first rates record the floor, and the journal brought that back as if it had been ordered.

## Fix

Recovered first rates get the floor of the log that takes them. Comparing books with the journal passes over the two kinds of entry that a recovery rewrites. Before, a repeated request of a restore could call such books diverged.

## What it cost

Nothing.

## Test

`tests/backup/test_simulated.py`
