# Bug 567: spend listed a vanished campaign

Found by a model that wrote none of the code.

**How it showed.** Under `tests/spread.py`, a poll without a cursor once listed a campaign with 0.00 after all its events had become duplicates. Five
other tests failed there too.

**Cause.** A sheet listed every campaign that it had a line for, and a line stayed after its events were taken away. So the answer depended on whether
the sheet was older than the epoch. Two of the other tests expected a request's ids to keep their order, which stripes don't promise. Three counted or
merged archives, which now lay in two shares.

**Fix.** Lines count their events, valid or not, and a campaign is listed if it has any. The five tests no longer assume one log, and pass both ways.

**What failed.** The first guess blamed a counter that the stripes had then. The one failure after a takeover did not come back, in three runs on
0.5.0 either, so that it had this cause is not shown. A poll before the takeover showed the bug every time.

**Cost.** Eight more bytes for each of a sheet's entries, which had 32. It was not timed.

**Test.** `test_a_spend_cursor_learns_from_a_new_leader_that_a_campaign_has_vanished`, on one log and on two.
