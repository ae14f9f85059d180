# Bug 528: a sum for one advertiser misled the others

Found by a model that wrote none of the code.

**How it showed.** A flat-rate advertiser was told that its counts had changed. Its invoice said "15, sum 0.000000, 15 without a value" beside a full
charge.

**Cause.** A sum moves a type's events to other rows, and replays compared rows, not their meaning. The invoice showed every sum, priced or not.

**Fix.** The checksum weighs events, values and amounts alike in every space, so a sum without values equals no sum. Open windows and previews compare
the same way. A note says "sums" if only those moved. An invoice names missing values only where the sum has a price.

**Cost.** An epoch with a notice groups the open windows' rows once more, in a thread. It was not timed. Notes that 0.5.0 recorded stay.

**Test.** `tests/dashboard/test_true_figures.py`, in Chromium.
