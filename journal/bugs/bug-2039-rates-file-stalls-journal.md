# Bug 2039: a rates file held the journal back for minutes

## Who found it

A model that wrote none of the code.

## How it showed

On SeaweedFS, a restore 30 s after a file for 1,000 advertisers lacked about half of their rates.

## Cause

Advertisers whose first rates are set together share an entry, and each wrote it. The store takes about one write a second to a key.

## Fix

The recorder knows from its listing which entries are there. It works out a round's missing entries first, and writes each once.

## What it cost

It holds the digests of its partition's entries in memory. The measurements are in [the journal's design](../keeping-the-journal-whole.md).

## Test

`tests/backup/test_recording.py`
