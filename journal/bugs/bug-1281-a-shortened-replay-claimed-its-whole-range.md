# Bugs 1281 and 1282: two gaps beside replays that lose expired minutes

**Found by** the model that fixed bugs 1004 and 1005, and fixed by one that wrote none of that code.

**1281.** An activated replay can lose its oldest minutes, when its hold on retention runs out or a staged block is given up. Its `from` still named the ordered minute, because it was the least of that and the partitions' beginnings.
It is now the latest beginning among the partitions that switched later than was ordered. The earliest would hide a loss in one partition. `replay_from` stays as it was ordered, and the operators' page shows the later of the two.
Before a partition switches, its beginning is where the epoch took over the open windows, so only partitions that have switched count. Test: `tests/measures/test_outlasting.py`.

**1282.** The page's Undo showed the 409 for expired minutes, and had no way to give `replay_from`. It now asks whether to undo the rest, from the minute that the error suggests. Test: `tests/dashboard/test_epoch_rows.py`.
