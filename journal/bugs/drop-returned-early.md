# `drop` exited with 0 while a server still served the table

**Found by** a model testing the operator's tools (`operator-k13`).

**How it showed.** A server that was cut off from the coordinators answered a client that started afterwards.

**Cause.** The route waited 1.2 s and then reported success.

**Fix.** The leader lists the servers that lack the drop and may hold a lease. The command polls that list for ten seconds, and then fails with their names. The script `operator-k13` requires `drop` to exit with 0 in this state, so it now ends in a harness error.

A model testing this fix showed that a table which a rollback had removed was dropped without that check (`swaps-4`). Every first drop now has it.
That report also led to the [check of decommissioned servers](drop-ignored-decommissioned-server.md).

**Cost.** A stopped server cannot be told from a cut-off one, so `drop` exits with 1 until it returns or has no lease left.

**Tests.** `LateRequestTest.dropFailsAndNamesAServerThatHasNotConfirmedIt` and `LeaseScenarioTest.dropNamesAServerUntilItsLeaseHasEndedAlsoUnderANewLeader`.
