# A client stayed on a server that answers after the timeout

**Found by** a model that reran `stress-11`. One of four runs failed all 20 lookups behind a slow link.

**How it showed.** On real processes, with the script's hedge count printed: after hedges that lost and two pauses of all servers for half a second, the link of the client's server was limited.
All 13 lookups failed and the client sent no hedge. In the model, a client with up to 20 lookups a second failed every lookup for the 40 s of the run, and one with 200 a second up to half of them.
The client of 0.3.0 also fails `SparseClientBudgetTest`.

**Cause.** Each answer after its timeout emptied the retry budget, and time needs about five seconds to restore a token. One timeout without a winning hedge therefore prevented all later hedges.
The first timeout needs only hedges that lost shortly before, which a busy machine causes.

**Fix.** Three rules, measured one at a time in the model:

1. While such answers arrive, a lookup at risk gets a token if the client has sent no duplicate for five seconds. Alone, this still failed up to 70% of the lookups, because the answers still on their way emptied the budget again.
2. An answer does not empty the budget if a lookup sent a quarter of the timeout later was answered first, since no shared queue explains that. Up to 43% still failed.
3. Such an answer also does not suppress the hedge of the next lookup. Failures now end within five seconds in 70 of 72 cases, and within ten in the others.

On real processes, with a pause that made one lookup time out, the next three failed and the other ten succeeded.

The unmodified `stress-11` then passed four of four runs on 96963290, with no failure among the 20 lookups of each.

`congested-link` recovered in three of three runs, at 30% of its default size. The dip itself failed 0, 24 and 6 lookups, against 0, 1 and 0 in earlier runs on a shared machine.
The model's dip fails the same share as before.

**Cost.** While all servers answer after the timeout, each client hedges one lookup every five seconds, where it hedged none.
Lookups can still fail for those five seconds (`ManyClientsLimitsTest.sparseClientLeavesAZoneThatStopsDirectlyAfterLateAnswers`).

**Tests.** `SparseClientBudgetTest` and `ExpiredAnswerTest`. The latter also fails with only the first rule, or the first two.
