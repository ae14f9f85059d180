# Bug 367: a replay's note denied a change

## Who found it

A model that tested release 0.4.0, and wrote none of it.

## How it showed

A blocked publisher's clicks on one campaign all lay in open minutes. The row fell from 85 clicks to 15, and the note said
"nothing changed" of it.

## Cause

An epoch changes counts in two steps. `Enforce` recounts the open minutes, and records only which advertisers changed.
`Switch` replaces the closed ones, and records figures for each campaign. The page took the second step's figures for the
whole epoch's.

## Fix

Every sentence names the minutes and the figures that it speaks for, and the note says that the open minutes may have changed
too. It says "add up as before", since the cluster compares a campaign's totals, and only those of impressions and clicks.

## Test

`test_each_replay_speaks_only_for_what_it_is_known_to_have_changed` in `tests/dashboard/test_replay_notes.py`.

## Options and wrong guesses

`Enforce` could record figures for each campaign too. That was not built. An open minute goes on growing, so its "before" and
"after" would match nothing that the advertiser can read later. A feed's epochs, one every few minutes, would also each add
to every checkpoint.

## Cost

One more sentence in each note. The page can't say whether the open minutes did change.
