# Bug 126: the feed said "no more" while it lacked a change

## Who found it

A model that read the docs, the journal and the code.

## How it showed

A change made between two pages came only in the next run, though the last page said `"more": false`. The history check had been
eased to allow that. `export --changes` also only warned, and exited with 0, when a partition couldn't be read.

## Cause

`more` turned false once each partition had ended a pass, however long ago that pass had begun. `cli/export.py` printed
`unavailable` as a note.

## Fix

`more` is false only if every partition has ended a pass that began after this request came. So an answer goes round again, and
each round sends what changed during the one before. After three rounds it ignores its bounds on size and time, so that a busy
cluster can't keep a follower from finishing. The command fails without a partition, and leaves neither a file nor a new state
([bug 181](bug-181-failed-export-moved-its-state.md)).

## Test

`tests/changes/test_rounds.py`. The history check now wants every change that a reader saw before the last page was asked for. The
earlier test of this bug drove one partition's passes without the gateway, where a pass still never goes back; the new one asks
the same of whole answers.

## Options and wrong guesses

Going back within a pass would never end under steady late events. Rounds without the last rule end only while the changes of one
round fit one answer.

The stricter history check then failed at once (seed 11205): a replay had switched between the choice of a slice of amendments and
its reading, and the new blocks had no marks. Such a slice is now sent whole
(`test_a_replay_in_the_middle_of_a_pass_hides_no_earlier_amendment`). A saved record from before that fix was later taken for
a second bug. It shows the same: in its one faulty answer, the windows after the two missing ones have the new epoch.

## Cost

A run of several pages takes up to four rounds in place of one, and its last answer can exceed 32 MiB. Not timed.
