# A damaged Parquet page hung the build, and an overwritten file crashed the JVM

**Found by.** A model checking assumptions about libraries (`assumptions-3`), and one testing the builders (`ingest-11`).

**Symptom.** A page that extended past its column chunk kept one core busy forever. Truncating an input during the read ended in
SIGBUS.

**Cause.** Hardwood 1.0.1 looped on a chunk of no bytes. Local files were mapped, and native decompressors read the mapping.

**Fix.** Hardwood 1.1.0 checks page sizes. Local files use the positional reads of remote ones, which costs one copy.

**Test.** `DamagedParquetTest`.
