# Bug 2280: a topic's binary ids were trimmed as text

- **Found by:** a model that wrote none of the code. No release has it.
- **How it showed:** of 1,000 ids that held an 8-byte counter, 40 were rejected. With `--clean`, 964 counted and none was listed.
- **Cause:** bytes that happen to be UTF-8 are read as text, and cleaning trimmed those that are white space.
- **Fix:** in a topic's `id` and `user`, bytes that trimming would change become hexadecimal. Doing so for all unprintable bytes was the other option, but would spell every small counter otherwise than Parquet does.
- **Cost:** those ids are spelled otherwise in a topic than in Parquet.
- **Test:** `test_binary_ids_and_users_stay_distinct` in `tests/loading/test_protobuf_values.py`.

## Parquet

Parquet's binary columns were still trimmed, so the same 1,000 counters lost as many there.

- **Fix:** bytes with a control character are no text, so in `id` and `user` they are sent as they are, as `--verbatim` always did. Sources' digests keep the earlier reading.
- **Cost:** if an earlier release imported such ids with `--clean`, importing the file again adds the events that were merged, and counts again each one that was trimmed and counted.
- **Test:** `test_binary_numbers_in_parquet_are_never_trimmed` in `tests/loading/test_damaged_names.py`.
- **What remains:** bytes that are all printable, such as `A ` beside `A`, are cleaned as text. Such an id is rejected with both flags named, and `--clean` trims it. See `tests/known_bugs/test_2280_binary_ids_in_parquet.py`.

That remainder has no safe fix. Hive and Impala store text as bytes, so `A ` may be a padded `A`, and `--clean` is the user's word that it is. Earlier releases stored it as `A`.
Any other reading, hexadecimal included, would count every row of such a file twice when it is imported again, which the manual calls safe.

In a column of fixed size, zero bytes at the end are taken for padding first, as in 0.7.0. So small little-endian counters can be printable too. A tester who wrote none of the code imported 70,000 of 8 bytes:
190 were rejected, and with `--clean` 188 were merged and 2 rejected. Another reading would again count rows twice in a second import. The same file of tests shows it.
