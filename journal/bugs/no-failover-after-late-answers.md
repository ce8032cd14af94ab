# A client did not fail over directly after very late answers

**Found by** a model reviewing `failsFastInASecondPauseAfterLateAnswers`.

**How it showed.** In the model, all servers stopped 100 ms after answers that had taken 3 s, and 123 of 1,000 lookups did not fail at once.
A trace showed a worse form: if only the client's zone stopped, almost every lookup of the next 2.3 s failed beside two healthy zones.

**Cause.** Late answers empty the retry budget. Without answers only time refills it, which takes about five seconds, so no hedge tested another replica.

**Fix.** A lookup that is at risk gets a token if nothing has been answered since it was sent, no duplicate has been sent since the last answer, and 32 lookups have started since then.
My first version counted the attempts in flight, and changed nothing: the late answers had also shrunk the windows to one slot.

**Cost.** At most one lookup in 32 is hedged for this reason.

**Still open.** A client with fewer than about 35 lookups a second can still lose lookups until time restores its token: 8% of five seconds' lookups at 7.5 a second.
It cannot tell that silence from a shared queue. Without the minimum of 32 lookups its test passed, but the model's one-second dip failed 27% to 30% of its lookups, against 20% to 22%, so the minimum stays.

**Tests.** `ManyClientsLimitsTest.failsFastInAPauseThatDirectlyFollowsLateAnswers` and `busyClientLeavesAZoneThatStopsDirectlyAfterLateAnswers`. The sparse form is an expected failure.
