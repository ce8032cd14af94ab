# `suppress --wait` failed on a slow bucket, and blamed the coordinators

**Found by** the promise scenario `suppress-during-download`, in one run.

**How it showed.** After 30 s the command exited with 1: "No coordinator leader answered. coordinator-0: Table 'cookies' serves only versions with the list, but a restore would lose that".

**Cause**, from the message and the code. The command first reads the status of sequence 0, to get the newest list. That status has no wait reason, so the route waited for a snapshot of the table, although nothing had changed.
Each retry waited a second for the snapshot of the then newest commit. A running swap keeps changing the table's record, so a bucket that needs several seconds for a write did not catch up.
On this path no key has been sent yet, so the first guess, that the keys were absent and only the confirmation was late, was wrong.

**Fix.** Sequence 0 needs no snapshot. The leader remembers the commit at which a list was saved, or in effect, and a retry waits only for that one. A missing snapshot is a wait reason, and no longer an error, of the status.
The leader marks its own 503, so every command now says that the leader could not complete the request, and why.

**Tests.** `SuppressionTest.slowBucketOnlyDelaysTheWait`, `TableRecorderTest.repeatedConfirmationOfASequenceIgnoresLaterChanges` and `LeaderConnectionTest.leaderThatCannotCompleteTheRequestIsNamed`.
