# Tokens for readers and agencies

No token read everything without also being able to change something: one that was made for a dashboard activated a replay. An agency needed a token for each client.

## What a reader may name

A breakdown by any field would let a reader list users, or single events by their ids. A list of forbidden names can't know a network's own fields, so
readers get a list of allowed ones: six of Kestrel's, and the fields of views, which advertisers already see. `where` obeys the same list, since a filter on an
address would reveal as much as a row. `distinct=user` shows no user, but it names a field outside that list, and is refused too. Allowing it later breaks nobody.

## Where an agency's list lies

A thousand names take up to 128 kB, and a request's head may have 16 KiB, so the token can't carry them.

| Option | Why not |
|---|---|
| In the record of issued tokens | No node mirrors those. An outage of the store would lock agencies out, and a rebuild or restore would lose their lists. |
| In every briefing of the serving processes | All lists would be sent twice a second, and a new token could still arrive before its list. |
| **A shared key, read when it is first needed** | |

Every node mirrors shared keys, and backups carry the lists. A list never changes, so it can be remembered for good, and revocation works as for any token.

The check of a token is synchronous, and reading a list is not. So the server completes the check before a handler runs. Repeated polls skip handlers, so
`Request.advertiser` itself refuses any name that is not on a known list: a path that forgot the check would fail closed.
