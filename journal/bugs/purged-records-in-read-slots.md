# Purged records stayed in a server's read slots

**How it showed.** After a purge, the last 64 disk blocks that each event loop had read from each disk stayed in its memory. No lookup could reach them.

**Cause.** Only a later read overwrote a slot.

**Fix.** The scheduler zeroes a slot when its read ends. The buffers of replies and of values over 4 KiB are zeroed at their last release, and a reply buffer no longer grows, which left a copy in the pool.
Zeroing in a write listener would have erased the replies that tests read from an `EmbeddedChannel` after the write. The cost was not timed. [Other copies](purge-leaves-server-buffers.md) remain.

**Test.** `ReadPathFaultTest.closingFileErasesItsRecordsFromReadSlots` and `buffersReturnToTheirPoolWithoutValues`.
