# Bug 854: a repeated flag dropped a price

- **Found by:** a model that wrote none of the code.
- **How it showed:** `invoice rates --campaign spring --cpc 1 --campaign autumn --cpc 2` set only the second price, with exit 0. The invoice had 20.00 for 30.00.
- **Cause:** argparse keeps the last value of a flag, while some neighbouring flags may repeat.
- **Fix:** every client command refuses two different values of a flag that takes one.
  Another model then showed the same with `--each` twice for one type. So flags that may repeat refuse that too.
- **Left alone:** `up`, `node`, `machine`, `demo` and `bench`. A service file may override a flag by a later one, and must still start its node after an upgrade.
- **Cost:** a script that overrides a client's flag in that way now gets an error.
- **Test:** `tests/cli/test_repeated_flags.py`.
