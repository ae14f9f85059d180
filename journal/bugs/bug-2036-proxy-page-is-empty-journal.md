# Bug 2036: a proxy's page passed for an empty journal

## Who found it

A model that wrote none of the code.

## How it showed

After `trust-disks`, a period was billed twice with no hold.

## Cause

The S3 client reads any page with status 200 as the last page of a listing, with no objects.

## Fix

Each listed folder has a head object that sorts last, so a listing that shows it is whole. If a listing lacks it, the head is read. Only the store's own "no such key" then means that there is
no journal, or one of 0.7.0. Such a folder is listed again after that answer. Lists are read by name, and not looked up in a listing.

## What it cost

Two small objects in a cluster, and one more for each further partition.

## Test

`tests/backup/test_recording.py`

## What remains

A journal of 0.7.0 has no head. A proxy that answers for both listings, and not for the read between them, still hides it. The register of invoices (bug 1007) then refuses the second bill.
