# An Avro file with an empty block was refused

**Found by.** A model testing the connectors (`connectors-7`).

**Symptom.** A block of no rows between two others gave `NoSuchElementException`.

**Cause.** `DataFileStream.hasNext` returns false once at such a block.

**Fix.** The decoder counts the empty blocks of a split, and moves past them.

**Test.** `AvroRowCountTest.readsRowsAfterEmptyBlocks`.
