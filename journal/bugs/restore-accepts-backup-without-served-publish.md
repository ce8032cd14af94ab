# A restore accepted a backup of the bucket that lacked a served publish

**Found by** a model testing the operator's tools.

**How it showed.** The backup predated a publish, a purge and a freeze. The restore named none of them, and a rollback then served the purged build.

**Cause.** It checked only that each served table had some publish record.

**Fix and cost.** A routed version above all records, whose build no record names, makes it fail until `accept-bucket-loss`. It then says which commands to repeat. They cannot be recovered, because no remaining disk has them.

**Test.** `OlderBucketTest.restoreRefusesABackupThatLacksARoutedPublish`.
