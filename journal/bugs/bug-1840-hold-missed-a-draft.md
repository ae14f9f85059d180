# Bug 1840: a hold missed the invoice that was being drafted

**Fixed.** No release has the bug. A second reader of [bug 1700](bug-1700-invoice-slipped-past-a-hold.md) found it.

## Cause

Each check was followed by a wait, and the record was then written without another look.

| Request | Checked | Then waited for | So |
|---|---|---|---|
| An invoice | The holds | Its draft, and the copies of its file | It was issued after a sender's mark had placed a hold. |
| An invoice, a credit or rates | That the journal had been read since the last loss | The copies of its file, and that check's own answer | It changed books that had yet to take their lost entries back. |
| An invoice's pinned epochs | The same, before the draft | The draft | Likewise, for the shared books |

## Fix

All these records go through `Clerk._propose`. It checks, checks again if another loss came meanwhile, and writes with no wait in between.
An invoice costs one more read of the metadata store, and one that needs a file costs two.

The check before the draft stays. Without it, an invoice could be drafted during a hold, and be written once that is released.

## The rest of the kind

- An order for many advertisers is one request for each. Invoices that only adjust are booked one by one. So each is checked.
- A hold doesn't stop credits or rates, since the operator must repeat lost ones before releasing it.
- Retention and unknown types ask whether a restore is unconfirmed. That only ever ends, so an old answer errs on the safe side.
- A hold that is placed and released within one draft doesn't stop it. That invoice is the one that would have been issued just before the hold, and the next one adjusts it.

## Test

`tests/simulator/test_holds.py` places a hold or a loss after each wait. All seven cases fail without the fix, and five fail if the leader passes no `lost_until`.
