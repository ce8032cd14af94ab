# The hedge of a slow transfer can fail large values on the client's own link (open)

**Found by** a model testing the client (`client-3`). The hedge of slow transfers introduced it.

**Symptom.** Behind a link of 100 Mbit/s, a client read values of 7.5 MB and 2 MB at once, which takes 80% of the timeout. The larger one timed out in 3 of 15 rounds, and in none with the client of 0.3.0.

**Cause.** `Attempt.isTransferTooSlow` extrapolates the mean rate of one connection, which is low while other transfers share the link. The hedge then takes half of the link, and neither copy arrives in time.

**Not fixed.** A prediction from the bytes of all connections was rejected by reasoning, and not tried. Values from healthy servers would hide a server with a slow link,
whose lookups all time out without the hedge. A fix has to tell the two cases apart, or cancel one of the two transfers.

**Test.** `SharedLinkLargeValueTest` aborts while the bug is open.
