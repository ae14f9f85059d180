# Edits of rates changed what they didn't name

Bugs 34 to 38 and 46, all **found by** a model that tested billing.

| Bug | How it showed | Cause |
|---|---|---|
| 34 | Of two commands at once, one price was lost | Each read the rates, merged, and wrote them whole |
| 35 | A file that was loaded again after Ctrl-C left old prices | One edit was several writes. After the first, the second load saw nothing to carry on. |
| 36 | `--tz` ended a free period | An edit before the first rates began from a copy of them |
| 37 | A scheduled rise was erased | The plan was made in one minute, and its undated write landed in the next |
| 38 | A backdated price ended early | A change of no price was taken for a confirmation of all |
| 46 | A refused file was half set | Only the leader knows the floor and the invoices |

## The fix

The command no longer merges. It sends what was named as one `PATCH`, and the leader's worker applies that to the books in one
record (`billing/edits.py`). A file first sends every advertiser's edits as a dry run. The request names the version of the
history from which the command took the zone and the known names, and on 412 it reads them again.

**Tried on paper, and dropped:** keeping the plan in the command, and sending its steps as one conditional batch. A table of
100,000 campaigns that is carried through 30 later changes doesn't fit a request, and the next minute would have had to be part
of the version.

**Passing every change that changes no price was wrong too.** Schedule 0.50 for the 20th, date 0.50 back to the 10th by
mistake, and correct that to 0.45. The 20th then looks empty, and its price would be erased. So a price counts as changing at a
date if it does now, or did when any revision of that date was written. Revisions are never rewritten, so this needs no new
format, and it also passes the empty changes that earlier releases stored. Ends are judged by the history from before the
request, or one row of a file could hide a change from the next.

A zone has no date, but is stored in a revision. A new zone now states the last revision again, and adds no date.

**Tests.** `tests/billing/test_edits.py` compares 60 seeded series of edits with a list of each minute's prices, over zones,
currencies and free periods, and checks that repeating an edit changes nothing. `tests/cli/test_rates.py` overtakes a command
between its read and its write, and loads files that one advertiser refuses. The test that a correction ends where its price
"was confirmed" described bug 38, and is gone; the other tests of the plan moved to the new file.

**Cost.** A file takes three requests for each advertiser, not two or more. Setting a price to what it is no longer ends one that
is backdated later. Advertisers lie in different partitions, so a load that is interrupted has set some of them, each wholly.
