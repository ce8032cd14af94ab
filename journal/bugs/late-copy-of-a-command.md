# A delayed copy of a command ran after later commands

**Found by** a model checking recorded requests (`history-1`) and a model following up leads (`leads-10`).

**How it showed.** `drop` timed out once, retried and succeeded. The kernel delivered the first copy 27 s later, and it dropped the version published in between. Late copies of `purge`, `unfreeze` and `unstage` did the same.

**Cause.** A request had no identity and no expiry, so the leader applied each copy to the state that it found.

**Fix.** A change carries a request id. The leader answers it with a ticket, and applies only a copy whose ticket is unused, from its own term and under five seconds old.
The check runs on the leader's thread, with each call that the request makes. A client that gives up first waits for its last ticket to expire.
The state remembers the last 256 applied ids, so a retry after a lost response is not applied twice, even by another leader.

| Option | Verdict, by reasoning |
|---|---|
| A version precondition on `drop` and `purge` | Covers neither freezes nor drains, and needs a rule per command |
| Remembered ids alone | The late copy of a command that failed or was refused is still applied, and a restore forgets the ids |
| An expiry time set by the caller | Needs wall clocks that agree |
| Tickets and remembered ids | Chosen |

**Cost.** One more round trip per change, and up to 5 s more before a command reports an unavailable leader. The events document has a new optional field. A caller that sends no id, such as the command of 0.3.0, is not protected, and neither is a command under a 0.3.0 leader.

**Tests.** `LateRequestTest`, and the invariant `NO_LATE_EFFECT` of the simulation.
