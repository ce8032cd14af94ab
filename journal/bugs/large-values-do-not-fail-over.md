# Large values failed beside two healthy zones

**Found by** a model testing under stress (`stress-4`, `stress-11`).

**Silent zone.** Up to 24% of the lookups of 100 kB values timed out for five seconds after their zone was paused. The hedge got the reply `LARGE_VALUE`,
but the request for the value waited for the silent first attempt. It went out as a second hedge, and only one of the two tokens was refunded.
The first such reply now wins the race: the loss is recorded, the token is refunded, and the other attempts no longer hold the lookup back.
The test is `SilentServerTest.failsNoLargeValueBehindASilentZone`.

**Slow link.** With one server's link at 20 Mbit/s, all 20 lookups of a 4 MB value timed out. A large value never counted as overdue while any byte arrived.
It is now overdue once the rate of the transfer, measured for an eighth of the timeout, predicts that it will miss the timeout. The hedge then wins, and ejects the server as usual.
The test is `SlowLargeValueTest`.

A hedge at a fixed share of the timeout was rejected by reasoning. If the client's own link is the limit, it halves the rate of a value that would have arrived in time.

**Cost.** The slow transfer is not cancelled, so such a value crosses the network twice.
