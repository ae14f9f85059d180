# Bug 139: one lost file of the books stopped all billing in its partition

## Who found it

A model that tested the operator's tools.

## How it showed

With every copy of one `.books` file gone, every advertiser of the partition got 503 for rates and invoices, also one with nothing
in that file. Status advised `accept-loss`, which refuses such a file.

## Cause

Every reading of the books needed all their files (`View.of` in `billing/books.py`), and `slowpath/lost_files.py` gave the same
advice for every kind that can't be rebuilt.

## Fix

The timeline notes when each advertiser's books were opened, and which files were written for one advertiser alone. A view leaves
out the files that can't hold its entries. An invoice pins its epochs again if the file that may have pinned them is absent.
Status advises a backup.

Spend lists the others as unknown, and begins its sheet again when they change.

A merged file may hold any advertiser that is older than it, so those wait until it is back. No fix is possible for them: all
three copies of their invoices are gone, and a guess could bill twice.

## Test

`tests/billing/test_lost_books.py`.

## Options and wrong guesses

Giving the file up is no fix: nothing else says which periods were invoiced, so they would be billed twice. A list of files for
each advertiser would be exact, but nearly every advertiser has an entry in each merged file, so it would free few and enlarge
every checkpoint. The first version forgot the shared books, and the new advertiser got rates but no invoice.

## Cost

One number for each advertiser, and one name for each unmerged large entry, in the checkpoint. Not timed.
