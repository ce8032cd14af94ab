# The canary check can miss a bad build if few lookups find a key (open)

**Found by** two models testing swaps.

**How it shows.** The old version has under about 1% of the requested keys, or a burst of long absent keys comes first. A build without any of them goes live.

**Cause.** A verdict needs 50 sampled keys that the old version has. A server's sample has 2 MiB, which is 8,192 short keys or 512 of 4 KiB, and the figures of the README follow from that for one server.

**Why no fix is possible.** Only a read of the old version tells whether it has a key. For any bound on those reads and on memory, a lower hit rate leaves the sample without such keys.
Without a bound, every lookup in a swap costs two reads more. A smaller weight for long keys would miss the tables whose hits are the long keys.

**Test.** `KeyComparisonTest.findsFiftyKeysOfTheOldVersionAmongAMillionAbsentOnes`, which is expected to fail.
