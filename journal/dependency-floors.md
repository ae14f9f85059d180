# The lowest versions of dependencies

The tests run with the pins in `requirements-dev.txt`, but users get the ranges in `pyproject.toml`. Their floors had been
guessed. Installing with `uv pip install --resolution lowest-direct` and running a part of the tests showed three wrong.

| Package | Old floor | What happened | New floor |
|---|---|---|---|
| prometheus-client | 0.21 | No node started: a name was missing. | 0.23 |
| pyarrow | 21 | With 21 and 23, an address came back from the archive garbled. With those and 25, a flipped bit raised the wrong error. | 27 |
| msgspec | 0.19 | Two followers crashed at every start on a truncated control record. In that version a slice of a decoded `memoryview` runs past its end, which is the likely cause. | 0.23 |

The last two would have harmed data, so their floors are the tested versions, not the oldest that happen to pass.
