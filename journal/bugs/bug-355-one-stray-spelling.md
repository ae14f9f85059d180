# Bug 355: one event with an odd spelling made `consume` reject a whole feed

## Who found it

A model that tested the fixes of the clients.

## How it showed

`consume` had counted 1,000 events under a campaign's cleaned name. One click came by HTTP with the name as written. After a
restart, it rejected 1,000 of 1,000 and committed their offsets. They were only in the file of rejects. 0.3.0 counted all.

## Cause

The fixes of bugs 305 and 315 refuse a name that the cluster knows as written, also if it knows the cleaned one too.

## Fix

**Open.** `--value` now decides the spelling of such a name. Those fixes stay, since rejected events can be sent again, and the
bills that they prevent were silently wrong. One fix is left to try: to refuse only while the cleaned name is unknown.

## Test

`tests/known_bugs/test_355_stray_spelling.py`, expected to fail.

## Options and wrong guesses

That fix was not built for lack of time. With an ingest token it needs the gateway to say whether a clean name is known, and
`send` must still refuse a log that it sent cleaned before a shipper sent it as written.

## Cost

None.

## Closed in 0.5.0

What the cluster knows no longer matters: [the user says whether to clean](../cleaning-is-declared.md). With `--clean`, a stray spelling changes nothing.
The test in `tests/loading/test_cleaning.py` shows that a consumer only sends.
