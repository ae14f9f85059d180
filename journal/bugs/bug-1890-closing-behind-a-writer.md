# Bug 1890: a closing could fail again and again behind a former leader

## Who found it

A model that wrote none of the code, by reading it. The test then showed it on a virtual clock. It was never released.

## Cause

A stripe's leader counts a closing from the files that the stripe's writer has just written. If it could not fetch them, as over a cut link, the whole step failed.
The next attempt asked the same writer, whose own job had succeeded. Only the time of those jobs counted against it, so the closing could wait for minutes.

## Fix

A former leader refuses once it has been asked for 10 s only for parts that it had written before. That covers any reason for which its files keep a step from ending.

## Other options

- Refusing the first repeat would cost a new fold for each such stripe whenever the home's leader changes.
- Refusing while it does not hear its leader would miss a disk that damages the files.

## Test

`test_the_leader_takes_over_from_a_writer_whose_files_it_cannot_fetch_for_a_closing`, in `tests/simulator/test_writers.py`.
