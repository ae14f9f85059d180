# Pages that misled

A model that wrote none of the code tried 18 jobs in a browser. All passed, and these things still misled it.

| Fault | Change | Not chosen |
|---|---|---|
| "By type" was one sentence in a narrow column, without amounts. 300 campaigns printed on 86 pages. | A table of its own, with a row for each line's type. The CSV has six columns for each type. | Columns for each type on the page: 14 types don't fit on paper. Rows for types in the CSV: a sum of its `amount` would count them twice. |
| An adjustment for a new click price listed other types' prices. | "Prices now" lists the prices of the events that changed, or after new rates those of all that the campaign had. | Only the prices that differ. The old ones are on another invoice, which the page would have to fetch for each adjustment. |
| A view's search looked in its keys' JSON, so `55"` found nothing, and `,` everything. | The server searches each value. | Exact matches first, so that `DE` doesn't find `desktop`. The API documents a search as any part of a name, in any case. |
| One dead stripe blanked the traffic card. | The last figures stay, in grey, with the cause. | The other partitions' sum. It would be a lower count. |
| Nodes that never stopped read "starting", and a partition with a dead stripe "degraded". | The page says "not ready" and "stripe down". | New states in the API. `trust-disks` and `cluster wait` go by the old ones, and 0.6.0 refuses a status with a state that it doesn't know. |
| Resent duplicates counted as traffic. | The tile is named for what it measures, events received. | Subtracting duplicates. Placement needs the load, and the traffic card below has the counts. |

A type's amount is worked out on the page, in whole numbers, since an issued invoice's JSON must not change.

Bug 1020 is of the same kind: an exported view by `Version` also had the column `version`, and SQL read the wrong one. Names are now compared in any case.
