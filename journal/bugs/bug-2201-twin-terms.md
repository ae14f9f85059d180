# Bug 2201: after etcd is put back, two leaders share one term

- **Found by** a model that wrote none of the code.
- **How it showed.** Both answered 200. After `--recover-metadata`, 407 of 1,222 saved events were gone.
- **Cause.** A term was known only by its number. One follower was a voter in both routes, and each leader took its positions for its own log's. A recovery, or the next term, then took either log for the other.
- **Fix.** `Route.mark` names a term by its leader's run, and each place that compared numbers now compares marks too.
  - Replicas ignore a twin's messages and routes, and status names it. So only the term that has a follower commits.
  - Once it has, the other leader drops its log and follows it, and gateways take its route. Without that, the other leader's gateway answered 503 until the recovery.
  - A node doesn't start if its log has entered the twin of the stored term.
  - A recovery goes on from the twin that most logs have entered. A log of the other one is dropped, and fetched again.
  - From level 8 a route names its parent's mark, so a replica that first hears of the next term drops a twin's log too.
- **Cost.** One comparison of routes for each message, and a few bytes in each route.
- **Test.** `tests/log/test_twin_terms.py`.
- **What remains.** Twins whose voters have no node in common could both commit. That needs a replica to be moving between nodes just then. Status would name them.
