# Bug 315: `send` and `import` renamed a campaign that had counts or a price as written

## Who found it

A model that tested the clients and connectors.

## How it showed

A campaign with a decomposed accent had its own price, and a shipper had sent half of a log. An import put the rest under a
twin at the default price: 300.00 for 500.00.

## Cause

The fix of bug 77 checked only advertisers, since a renamed campaign's events still count once.

## Fix

A campaign that needs cleaning is refused if its advertiser has counts or a price under it as written. An admin's token reads the
counts and rates. An ingest token asks `GET /v1/uncleaned-name` with `campaigns`, and the leader looks up only those names.

## Test

`test_a_name_with_counts_or_rates_as_written_is_not_cleaned` and `test_an_ingest_token_gives_a_campaign_no_twin` in
`tests/loading/test_shipped_log.py`. Without the question, the second fails for live counts, exact counts and rates.

## Options and wrong guesses

- Refusing every such campaign for an ingest token would refuse files that are only padded.
- Listing an advertiser's odd campaigns would take one request, and would show names to any ad server.

## Cost

An ingest token can test whether an advertiser has a campaign with odd spaces or accents, if it guesses the name. It learns no count
and no price, and nothing of a clean name. Sending such campaigns now needs their partition's leader.

With an admin's token, it takes two requests for each advertiser that has such a campaign, four at a time. 30,000 rows of 3,000
advertisers, all with padded campaigns, took 20 s on two cores shared with the cluster.

With an ingest token, it takes a request for every eight such campaigns. On a new cluster, 30,000 rows with a padded campaign each
took 9.5 s for 3,000 advertisers and 16.2 s for one. Clean rows took 1.9 s. Each is one run, made while the search used the audit
workers.

## Since 0.5.0

The loaders' questions and their tests are gone, and [the user says whether to clean](../cleaning-is-declared.md).
