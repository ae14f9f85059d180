# An empty `--campaign` repriced every campaign

**Found by** a model that tried other systems' public bug reports. `invoice rates acme --campaign "$C" --cpc 5`, with `C` unset,
changed the default price and exited with 0.

**Cause.** Commands test their flags for truth, so empty text passes for a flag that was left out. So it did for `--from`
(the next minute, or no replay), `--to`, `--file`, `--dir` (the cluster in the environment) and `--etcd`, among others.

**Fix.** One check in `cli/main.py` refuses every empty argument before a command runs. Only free text may be empty: `--note`,
`--notice`, `--null`, `--search` and a token's `--name`. A type on each flag was the alternative, and a new flag would have
been unsafe by default. A machine's file with an empty `zone`, `advertise` or `archive` works as before.

**Test.** `tests/cli/test_empty_arguments.py` empties every flag of every command.

**Cost.** A script that passed an empty flag to mean its default must leave the flag out.
