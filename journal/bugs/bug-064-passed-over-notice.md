# Advertisers saw another advertiser's notice

**Found by** a model that tested exact counts. Five orders came back to back, each with a notice for one advertiser. Some
advertisers lacked theirs, and were shown a later one.

**Cause.** Orders that waited together shared one recount, and all whose counts changed got the last one's notice.

**Fix.** An epoch with a notice is put in force by itself, and so is the one before it, since the notice goes to those whose
counts differ between the two. Others still share a recount. Doing only the first half would still give a notice to the
advertisers whom a silent epoch before it had changed.

**Cost.** A recount of the open windows for each such order. An epoch that can't be put in force is still passed over. The next one's notice then
goes to all whose counts that one changes.

**Test.** `test_orders_that_come_together_each_give_their_notice_to_their_own_advertisers` in `tests/simulator/test_activation.py`.
