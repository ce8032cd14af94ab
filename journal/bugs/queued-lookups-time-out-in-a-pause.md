# After an earlier pause, lookups waited for their timeout in the next one (mostly fixed)

**Found by** a model testing lookups (`lookups2-2`). The client of 0.3.0 has such timeouts even in a first pause.

**How it showed.** All servers paused twice. Up to 20% of the second pause's lookups ended with `LookupTimeoutException` instead of an earlier `UnavailableException`.

**Cause.** Late answers shrink the send windows, so lookups wait in the client. `SilenceRule` counted its 790 ms from the first send, so a lookup that had waited 210 ms timed out first.

**Fix.** The wait in the client counts as far as the timeout would otherwise expire first. In the model, with 50 to 500 lookups a second and six seeds, timeouts fell from 75 to 0 with five seconds between the pauses,
and from 159 to 54 with 100 ms. Those that were traced at 50 to 200 lookups a second wait at a full window for all or almost all of their timeout.

On real processes (96963290), the report's script had 1 and 19 timeouts in two runs, against 18 and 11 before. Its pauses are 100 ms apart, which is the open case.

**Cost.** A lookup that has waited in the client, and whose replicas are all silent, can fail about 110 ms before its timeout. The model's dip fails exactly as many lookups as before (one seed).

**Tests.** `SharedStallTest.failsFastInAPauseFiveSecondsAfterAnother`. `failsFastInAPause100MillisAfterAnother` is an expected failure.
