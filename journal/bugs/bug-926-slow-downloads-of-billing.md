# Bug 926: slow downloads of invoices and spend were cut short

**Found by** following up a doubt about the fix of [bug 700](bug-700-unread-spend-stays-held.md).

**How it showed.** On three real nodes, a steady reader of 24 KiB/s got 1.0 of an invoice's 3.2 MB. One of 150 KiB/s got 7.3 of 12.6 MB of spend. Both saw that the answer was incomplete.

**Causes.**

1. A leader forgets an answer's pieces 30 s after the last was fetched. For counts the gateway reminds it, and for billing it didn't.
   So each MiB had to be read in 30 s, and for spend so had all the partitions before one with a large answer.
2. The reminders for counts used another link than the pieces. After a minute or two without a piece, that link was closed as idle.
   Since bug 700 the leader takes that for leaving, and gives the answer's room to the next one that needs it. This showed only in a test with shorter times.

**Fix.** All these downloads send reminders, by one function, over the link that fetches the pieces. Both readers then got their whole answers.

**Wrong guess.** The doubt was only about the second cause, which is by far the rarer.

**Cost.** One new message, which earlier releases drop, so the first cause remains until the gateway and the leader are upgraded. A slow reader keeps its room for as long as it reads.

**Test.** `tests/billing/test_slow_downloads.py`
