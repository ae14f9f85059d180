# Bugs 1002 and 1003: senders threw away what could still count

**Status:** fixed. **Found by** a model that wrote none of the code.

A clock that was 130 s fast made a disk queue delete events that were valid 10 s later. So did a type that was added a moment too late.
And `consume` rejected and committed 20,000 messages of plain Protobuf, and kept running.

**Cause.** Every rejection was final, and a log line was all that a sender kept.

## Fix

A rejection is `temporary` if its time is too far ahead, or its type has a legal name. The client writes every reject to a private file, and also
tries the temporary ones again.

| Choice | Option | Verdict |
|---|---|---|
| When to report a temporary reject | When it is given up | A misspelt type would stay silent for a day, and `flush` would hang or lie. |
| | At once, and keep a copy | Chosen. Programs of 0.6.0 see what they saw, and giving up needs no further step. |
| What `consume` commits | Nothing past a deferred event | One bad event an hour keeps the lag at an hour, and each restart reads that hour again as late duplicates. |
| | All, and a sender with a disk queue retries | Chosen. It needs the folder to survive, as the file of rejects does. |
| What counts as unreadable | Messages that aren't JSON | It misses a topic of JSON with other keys. |
| | Messages without any valid event | Chosen. Events that are only too old or temporary count as valid. |
| When to hold the offset | From the first invalid message | One bad last message would show as lag until the next arrives. |
| | From the tenth, back at the first | Chosen. The consumer stops at 1,000. |

**Wrong guess.** I first counted only the invalid messages at the end of each poll. Whether 2,000 of them stopped the consumer then depended on where
the polls ended. It now counts by message.

**Cost.** One producer that writes 1,000 invalid messages in a row stops a consumer, until an operator moves the offset.

**Tests.** `tests/client/test_deferred.py` and `tests/loading/test_kafka_rewinding.py`.
