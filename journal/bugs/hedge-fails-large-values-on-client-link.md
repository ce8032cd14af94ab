# The hedge of a slow transfer failed large values on the client's own link

**Found by** a model testing the client (`client-3`). The hedge of slow transfers introduced it.

**Symptom.** Behind a link of 100 Mbit/s, a client read values of 7.5 MB and 2 MB at once, which takes 80% of the timeout. The larger one timed out in 3 of 15 rounds, and in none with the client of 0.3.0.

**Cause.** `Attempt.isTransferTooSlow` extrapolated the mean rate of one connection, which is low while other transfers share the link. The hedge then took half of the link, and neither copy arrived in time.

**Fix.** `TransferMeter` measures a transfer's rate only while it is the client's only one. Until that sample covers an eighth of the timeout, it uses the rate of all transfers together.

| Option | Verdict, by reasoning |
|---|---|
| Always the rate of all transfers | Values from healthy servers would hide a server with a slow link |
| Only the time without other transfers | Two slow servers would hide each other |
| Cancel the slower of the two copies | Needs to close its connection, and the sample has already cost the link's spare time |

That alone still failed 2 of 25 rounds on real processes, against 4 of 25 before. Both had a hedge after the shorter value had ended early, probably while the other connection waited for a retransmission.
A sample now omits its longest gap. A value that was queued behind a longer one was hedged needlessly too, and is now hedged only if it would start in the last quarter of its timeout.
With all three rules, 25 rounds had no hedge and no failure.

**Cost.** A slow server is hedged later while other transfers run without a gap. Traffic of other clients on the same link still looks like a slow server.

**Tests.** `SharedLinkLargeValueTest` and `TransferMeterTest`.
