# Bug 770: a read of a view waits for paused workers (open)

Found when the [outside check](outside-check-of-0.6.0.md) was repeated on `ca9b5d40`, with an upgrade, TLS, spreading, views and replays.

**How it showed.** Of 2,816 reads, two took 5.9 and 6.3 s, where that check allows 3 s. Both read a view just after a node's workers were paused. No other check of that run failed.

The cause was not traced, no fix was tried, and it has no test.
