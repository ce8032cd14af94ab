# One version number named two builds

**Found by.** A model testing the operator's tools (operator-11, operator-k7).

**How it showed.** A forced restore issued 1003, the number of a lost rollback. With old coordinator disks and no bucket, a rollback took
the number of an acknowledged publish.

**Cause.** A restore and a history gap skipped the same 1,000 numbers from the same base. The start gate did not count an unread bucket as a
missing witness.

**Fix and cost.** A restore skips 1,000,000 numbers, and writes its result to the bucket first, so that a second restore skips further. An
unread bucket creates a history gap, which stays until a leader has read the bucket. So after a restart during a bucket outage, each
rollback skips 1,000 numbers.

**Test.** `RestoreScenarioTest.restoredNumberExceedsThatOfALostRollbackAfterAGap` and
`GateDecisionTest.serversAloneAdmitIntactDisksAndExposeOldOnes`.
