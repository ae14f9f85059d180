# Flags say what an import's columns hold

**Problem.** An import fitted its columns to the cluster's sums and views. So the same file gave other events before and after a
sum was declared, after a restore, and in a dry run. Each fix added a guess: remembered fields (951), a search of the whole file for decimal
commas (740, 852), and rules for gateways that name no fields (518). Models that wrote none of the code then found `3.000` billed as 3 (1008),
rounded numbers as a view's keys and an infinite price saved as missing (1009), Indian grouping refused (1011), and a pipe that obeyed a cancelled sum (1012).

**Decision.** `--amount`, `--key` and `--decimal` decide what an event holds. The cluster's fields can stop a file or reject a row, and change nothing.
`commas.py`, `unfitted.py`, the remembered fields and the ranking of loose names are gone.

| Question | Options | Choice |
|---|---|---|
| How does a column reach a field of another spelling? | `--map` alone. But a source's digest covers what `--map` does, so every source whose column had been fitted would be refused for good. | `--amount FIELD=COLUMN`, which stays outside the digest. The digest is still taken of events with the old, folded names, so a table with capitals in its header is converted twice under `--make-ids`. |
| What does a bad value in an unflagged, summed column do? | Refuse the whole file, which needs a first pass and can't be done for a pipe. | It rejects the row. A missed column stops the file. |
| What proves a decimal mark? | Other columns or files, which is how 1008 arose. The row's own 2 MB piece, which fails for a short last piece. The whole column, which doubles the reading. | The column's first piece with any proof, together with the row's own. They must agree. A pipe's pieces are cut by chance, so it gets no proof. |
| Does a column that `--map` reads stay? | Keeping all would store each address twice, under a name that a view could read. | It moves to its field. Columns that are only joined stay, since a long id is hashed. |
| What does a consumer do? | Reject such messages, which would commit them away. | It stops if its own flags would drop a measured key. It ignores other spellings, or one odd message would stop it. |

**Costs.** `2,50` in a summed column now needs `--amount`, so the finder's script for 1011 fails until it passes that flag. A column
whose first piece shows points, and a much later one commas, has the `3.000` of the pieces without commas read as 3.

**Wrong guess.** That a mapped field's text could be judged alone. `--map` turns JSON's and Parquet's number 1.234 into text, which
would then be ambiguous. Events now carry the names of the fields that came from numbers.

**Times (1010).** Refusing offsets that no place has mends only `14:00-15:00`, while `09:00-10:00` is a real offset. So a time without seconds is
rejected if the hour after its minus is not earlier than its own, unless `--time-format` has `%z`. Months are matched whole.

**Padded ids (1015).** A text table's row is rejected if cleaning would change its id. Leading spaces pass if every cell after the first has some.

**Tests.** `tests/loading/test_measured_columns.py`, `test_times.py` and `test_cleaning.py`. Of 73 respelled copies of a table with `--amount` and `--key`, none was misread.
