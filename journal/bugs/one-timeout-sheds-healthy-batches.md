# One timeout made a client shed batches for five seconds

**Found by** a model testing under stress (`stress-9`).

**How it showed.** After a pause of 1.1 s, five of eight batches failed with `OverloadedException` in each of the next four seconds. Each burst would have finished in 370 ms.

**Cause.** Every timeout counted as overload, and nothing but time ended the shedding.

**Fix.** A timeout starts shedding only if the call had waited in the client, or the last answer took a quarter of the timeout. Shedding that no server's refusal has confirmed
ends when the last lookup in flight is answered promptly. Shedding after a refusal is unchanged.

**Cost.** None was seen: the model's overload tests pass unchanged.

**Test.** `SilentServerTest.shedsNoBatchAfterTimeoutsThatOverloadDidNotCause`.
