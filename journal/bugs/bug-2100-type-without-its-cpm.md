# Bug 2100: "By type" left out CPM and CPC

## Who found it

A model that wrote none of the code.

## How it showed

Impressions that were summed, and billed by CPM, had an amount of 0.00 on the invoice's page and in its CSV.

## Cause

The page showed only what the type's own prices cost.

## Fix

It adds the line's CPM or CPC, by the function that the live estimates use.

## What it cost

Nothing.

## Test

`tests/dashboard/test_money_on_pages.py`
