# The console dropped its failure warning when its coordinator stopped

**Found by** a model using the console.

**How it showed.** The warning about failed lookups and the red badges disappeared, while the green badges stayed.

**Cause.** `refreshLatencies` stored an empty list after a failed request, whereas the last status was kept.

**Fix.** It keeps the last summaries, which are dimmed with the rest. The summary's p99, which is not dimmed, shows as unknown. No cost.

**Test.** `ConsoleTest.failureWarningOutlastsTheCoordinator`.
