# A damaged row count in an Avro block dropped rows

**Found by.** A model testing the connectors (`connectors-5`).

**Symptom.** A count that fell from 48 to 16 in the last block lost 32 rows.

**Cause.** Avro compares the count with the block's size only when it moves past the block, and the decoder stopped at the last
counted row of each split.

**Fix.** The decoder moves past the last block, and past any that claim no rows.

**Test.** `AvroRowCountTest`.
