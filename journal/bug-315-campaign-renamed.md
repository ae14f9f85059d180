# Bug 315: `send` and `import` renamed a campaign that had counts or a price as written

## Who found it

A model that tested the clients and connectors.

## How it showed

A campaign with a decomposed accent had its own price, and a shipper had sent half of a log. An import put the rest under a
twin at the default price: 300.00 for 500.00.

## Cause

The fix of bug 77 checked only advertisers, since a renamed campaign's events still count once.

## Fix

Partly. With an admin's token, a campaign that needs cleaning is looked up in its advertiser's counts and current rates, and
refused if it is there.

## Test

`test_a_name_with_counts_or_rates_as_written_is_not_cleaned` in `tests/loading/test_shipped_log.py`.
`tests/known_bugs/test_315_campaign_renamed.py` is expected to fail.

## Options and wrong guesses

Refusing every such campaign for an ingest token would refuse files that are only padded.

## Cost

Two requests for each advertiser that has such a campaign, four at a time. 30,000 rows of 3,000 advertisers, all with padded
campaigns, took 20 s on two cores shared with the cluster.

## Given up

An ingest token may read neither counts nor rates, so with one the campaign is still cleaned. One fix is left to try: `GET
/v1/uncleaned-name` could answer for a campaign too. Its leader would have to search that advertiser's counts and tables of
rates for each name.
