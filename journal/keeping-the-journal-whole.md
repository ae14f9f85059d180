# Keeping the bucket's journal whole

Bugs 2036, 2037, 2039 and 2040 had one cause: the recorder believed one listing, and its own memory afterwards.

## Options

| Option | Why not, or why |
|---|---|
| List the journal every few seconds | A listing takes a request for each 1,000 objects, and entries never expire. 12,000 advertisers add 144,000 a year. |
| Check each listing's XML | The S3 client hides the pages. Any body with status 200 reads as a last page without objects. |
| One head object for the whole journal | Listings are by folder, and a proxy can answer for a later page alone. |
| **A head that sorts last in each folder** | Chosen. Reading it is a cheap probe, and a listing that shows it is whole. Release 0.7.0 passes over it. |

A full comparison runs every 10 minutes, at each takeover, and for `cluster wait`. The recorder keeps the digests of the entries that it has seen,
but not whose they are. So if one is gone, it reads every advertiser's contents again.
