# Spark published truncated Snappy and zstd text

**Found by.** A model testing the connectors (`connectors-8`). The new test found the same for bzip2.

**Symptom.** A file that ended inside a Snappy block, or inside a later zstd frame, lost its remaining rows with exit code 0.

**Cause.** Hadoop's block stream treats an `EOFException` as the end of the file. The zstd-jni that Spark provides does so after
the first frame, and its native code cannot be relocated.

**Fix.** `ZstdStream` uses zstd's own end-of-frame result, for both builders. `CheckedBlockStream` requires that the blocks of
Snappy and LZ4 end where the file ends. bzip2 is read with Commons Compress. A cut exactly between two blocks or frames leaves a
valid file, and cannot be detected.

**Test.** `TruncatedTextTest` tries every length inside a second member, for five codecs. `FileSourceTest` does so for `flipstore
build`.
