# Bug 226: the feed skipped emptied windows of advertisers that had been silent since the upgrade

## Who found it

A model that tested the fixes of the feed and of epochs.

## How it showed

After an upgrade and an accepted loss, a follower kept the counts of an advertiser that had sent nothing under 0.4.0. A model that
read the code found a second case of the kind: an advertiser without rates whose blocks were all given up left `/v1/advertisers`,
so `export --all` left its marked windows out.

## Cause

The fix of bug 61 learned advertisers from new steps only, and the list of advertisers came from blocks alone.

## Fix

A timeline is `unnamed` if it comes from an earlier release's checkpoint or backup, or has applied one of its steps. Its leader
then lists the advertisers of its blocks and open windows once, and writes them to the log as `Named` records (`Census` in
`billing/advertisers.py`). While a block is absent it lists the others, and tries again when that changes.

`/v1/advertisers` adds those that have sent since the first incomplete minute.

## Test

`test_the_feed_sends_a_loss_for_advertisers_that_only_old_blocks_name` in `tests/compatibility/test_old_folders.py`, on the
backups of all three releases, and the last three tests of `tests/changes/test_gone_windows.py`. The expected failure that stood
for this bug cleared the list by hand in a world without a leader, so it could never have passed; the first of these replaces it.

## Options and wrong guesses

Counting advertisers with rates as known was the first fix, and left the others. Listing blocks alone would miss an advertiser
whose only events the earlier release had archived in a window that was still open, since the step that closes it has no records.
Telling followers only a range of minutes would need them to know each advertiser's partition.

A block that was lost before the upgrade can't be listed. If it alone named an advertiser without rates, and is then given up,
nothing in the cluster has that name (bug 280).

## Cost

Each leader reads its partition's blocks once after the upgrade, as one `GET /v1/advertisers` does. Not timed.
