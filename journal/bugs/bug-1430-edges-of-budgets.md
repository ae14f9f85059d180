# Bugs 1430 to 1437: the edges of budgets

## Who found them

A model that wrote none of the code. It wrote the rule again from the contract, in fractions, and compared real clusters with it after every invoice.
Each run had 18 advertisers, three currencies, seven zones, the days on which daylight saving ends, and `each` and `of_sum` prices. Events came late and twice, budgets and prices were
backdated, and periods were invoiced in any order. Leaders were killed, partitions spread, a replay ran, and retention was cut. Another run began on 0.6.0,
was upgraded, and was restored without a bucket. Both also compared the stream, spend and the page's report.

## What was wrong

| Bug | How it showed | Cause and fix |
|---|---|---|
| 1430 | A period under a total budget of 0.028 dinars was billed 0.029. | An earlier period had begun before the budget, and all that it rounded off was given back under the budget. Now a budget gets back at most what that period used of it. |
| 1431 | A period under a daily budget of 0 was billed 0.01. | It caught up on what earlier periods had rounded off. Now a period that the rule bills nothing stays free. |
| 1432 | A budget outlived its dated end, if the end was set first. Found by reading. | A `null` was not stored for an advertiser that had never had a budget. A dated one now is. |
| 1433 | On the day of a change from yen to dollars, `billed` was 121.15 and not 3.06. | Spend and the report added up both currencies. |
| 1434 | At an upgraded gateway, a budget got 422 and not the 409 that names `finish-upgrade`. | The leader decodes the body, and ran 0.6.0. The gateway now translates its refusal. |
| 1435 | 4,900 dated budgets in one request took 58 s. Now 2 s. | The plan was built again after each. |
| 1436 | The report of an advertiser with 100,000 campaigns under budgets had not come after 120 s, in the worker that invoices need. Now 13 s. | It looked at every budget in every minute. |

The fixes of 1430 and 1431 can leave a spent budget one minor unit short. Never exceeding it is the promise, so that comes first. Dropping all the rounding of a period that begins
before its budget would have been simpler. But most budgets are set in the middle of a month, and would then bill 99.99.

The tests are in `tests/billing/test_budgets.py`, and that of 1434 in `tests/upgrade/test_finishing.py`.

## What is left

Bug 1437: expired minutes are kept by the days of the zones that were in use then. So a daily budget in a new zone, on a day that has partly expired, counted more
minutes than its day has, and billed too little, by 0.57 in one run. It is now refused with 410, unless every zone that the advertiser has had since has its midnight there too.
Looking in the books for an entry that spans the midnight would refuse less, but would miss a filing that is under way. Keeping every quarter of an hour would cost 96 times the entries.

## A wrong guess

Every advertiser in Havana differed from the model, which looked like a bug in daylight saving. The model had read the system's zone database, which was older than the `tzdata` package.

## Where the CPU goes

One profile of a node's loop, for 15 s of `benchmarks.budgets` at a tenth of the standard rate, with 1,000 readers on that node and a load average of about 100:

| Of 1,850 samples | |
|---|---|
| Writing messages to readers | 292, of which 245 are the socket's `write` |
| Answering looks | 105, of which 74 copy the open minutes |

So the cost follows the number of messages. The benchmark's probes give every look a change, and heartbeats come on top. Leaving out a heartbeat that follows a change
would save up to a third of them. That was not built.
