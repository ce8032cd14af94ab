# After an upgrade, a publish record that was never written counted as lost

**Found by** a model testing the operator's tools (`operator-9-false-bucket-loss-after-upgrade`).

**How it showed.** Under 0.3.0, a rollback in a bucket outage was followed by a restore. After the upgrade, publishes and purges failed for that rollback's missing record.

**Cause.** The restore of 0.3.0 flags every routed version as recorded.

**Fix and cost.** Such versions, which have no key and the restore's time in every field, are not checked. The version that the same restore publishes has a record, and is checked.

**Test.** `EndpointLossTest.versionThatRelease030RestoredNeedsNoRecord`.
