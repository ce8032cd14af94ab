# A client with few lookups can stay on a server that answers after the timeout (open)

**Found by** a model that reran `stress-11`. One run failed all 20 lookups behind a slow link, and the next run of the same build failed none.

**Cause.** Each answer after its timeout empties the retry budget, and time needs about five seconds to restore a token. With one lookup every two seconds,
one timeout without a winning hedge therefore prevents all later hedges. The model shows this, also with the client of 0.3.0.
It fits the failed run, which did not record its hedges. Why that run's first lookup timed out is not known; hedges that lost on the busy machine may have spent its tokens.

**Not fixed.** No fix was tried. A late answer could leave the budget alone if no duplicate has been sent since it was last emptied. That needs the checks for shared queues.

**Test.** `SparseClientBudgetTest` is an expected failure.
