# Bug 2040: an object for a folder stopped the journal and every restore

## Who found it

A model that wrote none of the code.

## How it showed

Consoles and file system drivers write an empty object for each folder. With one, the recorder and the restore failed.

## Cause

Every name in a listing was parsed as a version.

## Fix

Only names of the journal's own forms are used.

## What it cost

Nothing.

## Test

`tests/backup/test_recording.py`
