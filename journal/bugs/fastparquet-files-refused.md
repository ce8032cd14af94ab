# The default files of fastparquet were refused

**Found by.** A model testing the builders (`builders4-1`). Release 0.3.0 builds them.

**Symptom.** The build failed with "PLAIN value section does not end with its 2 BYTE_ARRAY values; leftover bytes: 8", after many warnings.

**Cause.** fastparquet appends eight zero bytes to each data page of version 1. Hardwood 1.1.0, which the gzip checksum needed, refuses them.

**Fix.** After that error in a file of this writer, the decoder reads its copy with small pages, which omits the padding. The
warning about fastparquet's empty column metadata is not logged.

**Cost.** Such a file needs room for its decoded columns in `--temp-dir`, and the time of the copy.

**Test.** `ParquetDecoderTest.readsPaddedPagesOfFastparquet`.
