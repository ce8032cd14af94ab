# A low descriptor limit stalled swaps and stopped heartbeats

**Found by** a model testing the servers (`server-8`).

**How it showed.** With a limit of 512 and 48 event loops, a download stopped for good at about 197 of 300 files.

**Cause.** `DescriptorCache` had a fixed capacity of half the limit, whatever else the process had open.

**Fix.** Once a second, the capacity follows the free descriptors, less a reserve of an eighth of the limit and at least 64. An open that fails with `EMFILE` halves it and is retried.

**Cost.** With a limit below 262,144, the server lists its descriptors once a second; not measured.

**Tests.** `DescriptorCacheTest`.
