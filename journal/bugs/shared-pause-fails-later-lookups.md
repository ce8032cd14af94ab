# A short shared pause or dip fails lookups for seconds (open)

**Found by** a model testing under stress (`stress-7`, `stress-8`).

**How it shows.** 600 sparse clients share a link with 25% spare capacity. A pause of all servers for 400 ms fails about 2,800 lookups, nearly all sent after it.
A dip to half of the load for one second fails up to 40% of the next ten seconds' lookups.

**Cause.** The client's own hedges, multiplied by TCP's retransmissions. The runs below had a third of the reports' size: 200 clients, 1,500 lookups a second and six servers,
on three cores of a busy machine, at 18% to 85% usage. Each run had the pause, and the dip 8 or 10 s later. The variants were patched builds.

| Client | Failed after the pause | Retransmitted segments | Failed from the dip on | Retransmitted segments |
|---|---|---|---|---|
| An echo; a reply after 1 s counts as failed | 0 | 52 | 4 | 1,191 |
| No hedges, two runs | 0; 0 | 74; 75 | 30; 37 | 1,246; 1,233 |
| The hedging rules of the release, two runs | 304; 602 | 2,272; 2,339 | 3,337; 3,059 | 2,402; 2,381 |
| No hedges of lookups at risk | 138 | 1,964 | 1 | 941 |
| One hedge per 500 ms while nothing is answered | 0 | 116 | 4,316 | 3,195 |
| After an unanswered hedge, none for 450 ms | 1,748 | 2,692 | 0 | 595 |
| That, and no hedge at risk while other answers are as late and the last duplicate lost | 30 | 1,937 | 0 | 614 |
| The same, whatever the last duplicate did | 843 | 2,302 | 0 | 490 |

Each client spends about three hedges in the pause, which is a third on top of the backlog. The round trip then passes TCP's minimum retransmission timeout of 200 ms.
The dip's figures are not comparable between rows: congestion after the pause seems to raise the retransmission timeouts and to empty the retry budgets, which both soften the dip.

**Attempt.** I put the seventh row into the client, with a hold of 550 ms. It failed eight cases of the queueing model, six of them with failed lookups, such as when zones are cut off or mostly stopped, and was undone.
A sparse client that hears nothing cannot tell a shared pause from the loss of two zones, and needs those hedges in the second case. The rule for late answers alone was not tried.
The model has no retransmissions, so it should get them before the next attempt.

**Large clusters.** The failures at the start of about 1,000 servers, and after an early zone failure, were not tried again on real processes. The model shows both.
A client also exceeds its connection bound while its fallback groups are down; keeping the bound would fail lookups that a replica can answer.

**Tests.** `ManyClientsLimitsTest` has the strict limits as expected failures. `SharedSlowdownTest` has its recovery limit of 1.5 s again for 3 and 600 clients.
With 2,001, one of three seeds fails two later lookups.

## Review of `failsFastInASecondPauseAfterLateAnswers`

The verdicts are model-labelled, by a model that did not write the test.

| Change | Verdict |
|---|---|
| One server per zone in place of more | Accepted. With more servers, the detection of isolation could pass the test without the rule that it is for |
| 15 s without load before the second pause | Weaker than the promise, since time refills the retry budget. Without the wait, 123 of 1,000 lookups are still pending after 5 ms. That form is now an expected failure |
