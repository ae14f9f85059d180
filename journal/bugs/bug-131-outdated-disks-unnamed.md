# Outdated disks were not named after a later term

**Found by** a model that ran CI on a fresh clone. `test_three_outdated_disks_wait_until_the_loss_is_accepted` failed there
once, and its steps 2 times in 69 on a busy machine. The partition rightly waited, but status said "too few replicas
can vouch" instead of "the disks are outdated".

**Cause.** A takeover called the disks outdated only if their replies covered the term and fell short of the witness. A
handover after the copy raises every voter's floor above the copied log. Such disks vouch for nothing, so the replies
never covered the term. The test was right: only the timing of a planned handover decided which text it got.

**Fix.** The disks are also outdated when all replicas have answered, and no log reaches, or reached before any known
damage, the position that the route and the witness prove. Only the text changes.

**Test.** `test_outdated_disks_are_named_as_such_whichever_term_they_are_from` in `tests/simulator/test_witness.py` puts
back disks from 0, 1 and 2 terms ago. The last two failed before. The cluster test is unchanged.
