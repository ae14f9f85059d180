# Bug 199: a loss was accepted while its file was being put back

**The search for partial copies has since been deleted.** See [giving-up-deletes-nothing.md](../giving-up-deletes-nothing.md).

## Who found it

A model that tested the fixes of the clients and of `cluster wait`.

## How it showed

A copy paused for 12 s and was set aside as damaged. It went on under that name, and `accept-loss` was granted meanwhile.

## Cause

The fix of bug 11 looked for a growing file only under its plain name.

## Fix

It looks under both. That left the pause itself open, since a copy counted as growing for only 5 s after its last write. So `accept-loss` now asks the holders and replicas for any short copy,
however old, and for rsync's hidden file (`files/unfinished.py`). It names what it finds, and is refused until that is finished or deleted.

## Test

`test_a_copy_that_grows_is_arriving_although_a_pause_had_it_set_aside` in `tests/control/test_rotten_files.py`, which failed
before. For the pause, `test_a_loss_is_not_accepted_while_a_copy_has_paused` beside it, and `tests/storage/test_partial_copies.py`. Both fail without the fix.

## Options and wrong guesses

During the pause itself nothing tells the copy from a file that was cut short, so no longer wait would do: only the operator knows. The search first covered only the file's own folder, and missed `rsync --partial-dir`.
It now covers the node's folder, apart from other partitions' files, and any name that contains the file's. A copy outside that folder could be on any machine, so no search would do.
A node of an earlier release has no way to be asked. `tests/known_bugs/test_199_copy_in_another_folder.py` shows the first, and is expected to fail.

A model that tested the tools found three more holes. `aws s3 cp` writes under a longer name, which is now found. A node that paused missed the question
but answered the search, so the nodes are asked again afterwards. A paused copy that was given its full size in advance looks like a rotten one, and is still passed over.

## Cost

An operator must delete copies that really were cut short before giving their file up. A holder that is silent delays the command by 10 s more.
