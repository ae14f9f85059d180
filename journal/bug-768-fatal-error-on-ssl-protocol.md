# Bug 768: nodes log `Fatal error on SSL protocol` (open)

Found by a model that wrote none of the code, mostly in overload. No answer was wrong, and no traceback could be found afterwards.

**What is known.** uvloop 0.24.0 logs those words for any exception but `OSError` while it writes or reads under TLS. That includes one from our own
`data_received`. So filtering the line could hide a real bug, and it stays.

**What did not reproduce it.** Writing on, 5 bytes or 256 KiB at a time, in the turn in which the peer resets. And 2,133 connections between bare
uvloop protocols that wrote, closed, aborted and cancelled their dials at random. An overloaded cluster was not tried.

**Test.** None, for lack of a reproduction. The traceback under the line would name the cause.
