# Bug 209: a dated price was dropped if its minute had another change

## Who found it

A model that tested billing and the web pages.

## How it showed

With cpm 3 from day D, `cpc 0.40 from D` was not remembered, either as the end of a discount in a file or beside `--cpm 3`. A
later discount ran past D, and 100 clicks were billed 20.00 in place of 40.00.

## Cause

Two more cases of bug 178. The file's row differed from the rates that its earlier row carried, so it confirmed nothing, and
equalled the stored ones, so it was not stored. The command was taken for a second load, as one of its prices changed at that
minute.

## Fix

A row that ends an earlier row at the stored prices confirms what it changes. Each revision keeps a hash of which prices its edit
named, and only an edit that names the same ones is a second load.

## Test

`tests/billing/test_edits.py`: both stories, and the seeded model.

## Options and wrong guesses

Confirming every unchanged price of a dated row would still end a backdated cpc at each row of a file that only moves the cpm.
Revisions of earlier releases have no hash, so any edit that repeats their change counts as a second load.

## Cost

Eight bytes in each revision.
