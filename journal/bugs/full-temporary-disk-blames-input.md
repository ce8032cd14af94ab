# A full temporary disk was reported as an unreadable input

**Found by.** A model testing the builders (a lead of `builders4`).

**Symptom.** The build failed with `FILE: cannot read the file: No space left on device`.

**Cause.** The temporary Parquet copy is written while the input is decoded, and every I/O error there was attributed to the input.

**Fix.** An error in creating or writing the copy names the copy's directory and `--temp-dir`. The sorter's errors already named their temporary file.

**Cost.** None.

**Test.** `ParquetCopyTest`.
