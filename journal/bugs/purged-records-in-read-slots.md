# Purged records stayed in a server's read slots

**How it showed.** After a purge, the last 64 disk blocks that each event loop had read from each disk stayed in its memory. No lookup could reach them.

**Cause.** Only a later read overwrote a slot.

**Fix.** The scheduler zeroes a slot when its read ends. The pooled buffers of replies and of values over 4 KiB are still only reused.

**Test.** `ReadPathFaultTest.closingFileErasesItsRecordsFromReadSlots`.
