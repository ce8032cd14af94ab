# A drop cancelled a dataset's rollback

**Found by** a model following up leads (`leads-8`).

**How it showed.** Dropping the only table of a pending rollback left another table on the rolled-back build. Its leases then ended, and every server became unready.

**Cause.** The drop removed the emptied rollback, and nothing retired the version that it was replacing.

**Fix.** `Dataset.dropTable` also removes the abandoned versions below an emptied pending version. Refusing the drop would have blocked a deletion for up to a deadline.

**Tests.** `SavedVersionScenarioTest.dropOfARollbacksOnlyTableEndsTheVersionThatItCancels`.
