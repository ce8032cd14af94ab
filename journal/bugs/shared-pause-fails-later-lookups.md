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

**Second attempt.** Two more rules, each alone, in the model with 600 clients and 4,500 lookups a second. The pause had five seeds, and the dip six. Neither rule was kept.

| Client | Failed after the pause | Failed share of the dip's ten seconds |
|---|---|---|
| Unchanged | 437 to 526 | 22% to 24% |
| No hedge while the last answer was about as late, and no later lookup was answered | 437 to 526 | 21% to 23% |
| New lookups are sent until the silence has lasted 790 ms, not 450 ms | 0 | 24% to 27% |

These runs had an early form of the ping of slow-disks-fail-lookups-early.md, which costs about three points in the dip.
The second rule ends the model's failures after the pause, but makes the dip worse, and delays the documented fast failure. The two goals conflict: in the model, the first reply to any client
comes about 507 ms after the pause began (400 ms, and then the queued requests), which a client cannot tell from 450 ms of silence of all replicas.

A trace of the dip shows two further causes. The model's link serves a packet at the rate of the time when it was queued, so its dip lasts almost two seconds and the round trip exceeds the timeout.
About 1,200 lookups also time out after the link's queue has fallen below 150 ms. I blamed windows that had shrunk to one slot, but a minimum of four slots failed 21% to 24%, against 20% to 22%, and was not kept.

**Large clusters.** The failures at the start of about 1,000 servers, and after an early zone failure, were not tried again on real processes. The model shows both, and by calculation no order of handshakes can pass its two tests.
Its hosts can do the work of 22,500 lookups a second, and a handshake costs 30. The lookups after ten seconds need about 15,600 connections, which take 21 s.
The own zones and one fallback group for all 60 clients take 54 s, and the zone fails at 40 s. A fix needs cheaper handshakes or fewer connections.

**Tests.** `ManyClientsLimitsTest` has the strict limits as expected failures. `SharedSlowdownTest` has its recovery limit of 1.5 s again for 3 and 600 clients.
With 2,001, one of three seeds fails two later lookups.

## Review of `failsFastInASecondPauseAfterLateAnswers`

The verdicts are model-labelled, by a model that did not write the test.

| Change | Verdict |
|---|---|
| One server per zone in place of more | Accepted. With more servers, the detection of isolation could pass the test without the rule that it is for |
| 15 s without load before the second pause | Weaker than the promise, since time refills the retry budget. Without the wait, 123 of 1,000 lookups are still pending after 5 ms. That form is `ManyClientsLimitsTest.failsFastInAPauseThatDirectlyFollowsLateAnswers` |
