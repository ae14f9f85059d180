# Bug 805: short block lists outlived their raw events

Found by a model that wrote none of the code.

**How it showed.** With `--counts-retention`, a blocked user's id was still in every node's log, and in a new backup, after its epoch had expired.

**Cause.** The schedule stays for the counts, and its epochs hold short lists themselves. Only lists in files expired.

**Fix.** Expiry takes the values out of each epoch, or piece of one, whose minutes are all final. Invoices keep their own copy, as documented.

**A wrong first idea** was to empty the lists. An invoice asks for consent if new rules may admit events without a value, and would have taken such an epoch for one that blocked nothing.
So one value stays that no other epoch has.

**Cost.** Such an invoice may ask where the real lists would have shown that it need not.

**Test.** `tests/timeline/test_expired_rules.py`.
