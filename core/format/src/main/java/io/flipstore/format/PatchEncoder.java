package io.flipstore.format;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;

/**
 * Computes the patch between two files of the same partition, seed and partition count. Their
 * records are in the same order, so one merge finds every unchanged record, with no search.
 */
public final class PatchEncoder {
  /** A larger patch saves too little to repay reading the base, on builders and on servers. */
  private static final double MAX_SIZE_RATIO = 0.5;

  // Hash order makes the first records a uniform sample, from which the patch's size is estimated.
  private static final int MIN_SAMPLE_BYTES = 60 * 1024;
  private static final int MIN_SAMPLE_EXTENT_COUNT = 64;

  /** A shorter run of equal bytes or zeros saves no more than its instruction costs. */
  private static final int MIN_RUN_BYTES = 5;

  @FunctionalInterface
  private interface Section {
    boolean nextRecord(RecordCursor cursor) throws IOException;
  }

  private final PatchWriter writer;
  private final PartitionIndex baseIndex;
  private final PartitionIndex targetIndex;
  private final RecordCursor base;
  private final RecordCursor target;
  private final long maxPatchBytes;

  private boolean isSampling = true;
  private int sampledExtentCount;
  private long sampledExtentBytes;
  private long changedExtentBytes;

  /** The streams hold the whole files, and stay owned by the caller. */
  public PatchEncoder(
      PartitionIndex baseIndex,
      InputStream baseFile,
      PartitionIndex targetIndex,
      InputStream targetFile,
      OutputStream patch) {
    this.baseIndex = baseIndex;
    this.targetIndex = targetIndex;
    writer = new PatchWriter(patch, PatchSpec.between(baseIndex, targetIndex));
    base = new RecordCursor(baseFile, baseIndex, (data, offset, length) -> {});
    target = new RecordCursor(targetFile, targetIndex, this::encodeMetadata);
    maxPatchBytes = (long) (targetIndex.getFileBytes() * MAX_SIZE_RATIO);
  }

  /**
   * Writes the patch.
   *
   * @return false, as early as possible, if it would save little. The output is then incomplete.
   */
  public boolean tryEncodePatch() throws IOException {
    if (!mergeSection(RecordCursor::nextBlockRecord)
        || (isSampling && !finishSample())
        || !mergeSection(RecordCursor::nextExtentRecord)) {
      return false;
    }
    copyDictionary();
    target.finishFile();
    writer.finishPatch();
    return writer.getSizeBytes() <= maxPatchBytes;
  }

  private void copyDictionary() throws IOException {
    int length = targetIndex.getDictionary().getSerializedBytes();
    if (length > 0 && targetIndex.getDictionary().equals(baseIndex.getDictionary())) {
      target.passMetadata(Encoding.DICTIONARY_OFFSET);
      target.skipBytes(length);
      base.skipBytes(Encoding.DICTIONARY_OFFSET + length);
      writer.skipBaseTo(
          baseIndex.getBlockBytes() + baseIndex.getOutOfLineBytes() + Encoding.DICTIONARY_OFFSET);
      writer.copyBytes(length);
    }
  }

  private boolean mergeSection(Section section) throws IOException {
    boolean hasBaseRecord = section.nextRecord(base);
    while (section.nextRecord(target)) {
      boolean isUnchanged = hasBaseRecord && target.hasSameBytes(base);
      while (hasBaseRecord && !isUnchanged && isBaseRecordRemoved()) {
        hasBaseRecord = section.nextRecord(base);
        isUnchanged = hasBaseRecord && target.hasSameBytes(base);
      }
      boolean isInBase = isUnchanged || (hasBaseRecord && target.hasSameKey(base));
      if (isUnchanged) {
        writer.skipBaseTo(base.getFileOffset());
        writer.copyBytes(base.getLength());
      } else if (isInBase) {
        encodeChangedRecord();
      } else {
        writer.insertBytes(target.getData(), target.getStart(), target.getLength());
      }
      if ((isSampling && !sampleRecord(isInBase)) || writer.getSizeBytes() > maxPatchBytes) {
        return false;
      }
      if (isInBase) {
        writer.copyBytes(isSampling ? 0 : target.skipEqualRecords(base));
        hasBaseRecord = section.nextRecord(base);
      }
    }
    while (hasBaseRecord) {
      hasBaseRecord = section.nextRecord(base);
    }
    return true;
  }

  private boolean isBaseRecordRemoved() throws IOException {
    return !target.hasSameKey(base)
        && Long.compareUnsigned(base.computeHash(), target.computeHash()) < 0;
  }

  /** Copies the common prefix and suffix of two records with the same key. */
  private void encodeChangedRecord() throws IOException {
    int baseEnd = base.getStart() + base.getLength();
    int targetEnd = target.getStart() + target.getLength();
    int prefixLength =
        Arrays.mismatch(
            base.getData(),
            base.getStart(),
            baseEnd,
            target.getData(),
            target.getStart(),
            targetEnd);
    // Edits of whole values tend to repeat their length, which makes their instructions shorter.
    if (prefixLength < target.getValueOffset() + MIN_RUN_BYTES) {
      prefixLength = Math.min(prefixLength, target.getValueOffset());
    }
    int maxSuffixLength = Math.min(base.getLength(), target.getLength()) - prefixLength;
    int suffixLength = 0;
    while (suffixLength < maxSuffixLength
        && base.getData()[baseEnd - suffixLength - 1]
            == target.getData()[targetEnd - suffixLength - 1]) {
      suffixLength++;
    }
    if (suffixLength < MIN_RUN_BYTES) {
      suffixLength = 0;
    }
    int editOffset = target.getStart() + prefixLength;
    int editLength = targetEnd - suffixLength - editOffset;
    writer.skipBaseTo(base.getFileOffset());
    writer.copyBytes(prefixLength);
    if (base.getLength() == target.getLength()) {
      writer.replaceBytes(target.getData(), editOffset, editLength);
    } else {
      writer.insertBytes(target.getData(), editOffset, editLength);
      writer.skipBaseTo(base.getFileOffset() + base.getLength() - suffixLength);
    }
    writer.copyBytes(suffixLength);
  }

  /** Metadata depends on the build id and on block boundaries, so none is copied from the base. */
  private void encodeMetadata(byte[] data, int offset, int length) throws IOException {
    int end = offset + length;
    int literalStart = offset;
    int zerosStart = offset;
    for (int index = offset; index <= end; index++) {
      if (index == end || data[index] != 0) {
        if (index - zerosStart >= MIN_RUN_BYTES) {
          writer.insertBytes(data, literalStart, zerosStart - literalStart);
          writer.insertZeros(index - zerosStart);
          literalStart = index;
        }
        zerosStart = index + 1;
      }
    }
    writer.insertBytes(data, literalStart, end - literalStart);
  }

  /** Adds the current block record to the sample. Returns false if that rules out a patch. */
  private boolean sampleRecord(boolean isInBase) throws IOException {
    if (target.isReference()) {
      Extent extent = target.getExtent();
      sampledExtentCount++;
      sampledExtentBytes += extent.getLength();
      if (!(isInBase
          && base.isReference()
          && base.getExtent().getChecksum() == extent.getChecksum())) {
        changedExtentBytes += extent.getLength();
      }
    }
    boolean needsExtents =
        sampledExtentCount < MIN_SAMPLE_EXTENT_COUNT
            && targetIndex.getOutOfLineBytes() > targetIndex.getFileBytes() / 4;
    return target.getFileOffset() < MIN_SAMPLE_BYTES || needsExtents || finishSample();
  }

  /** Returns whether the sample promises a small enough patch. */
  private boolean finishSample() {
    isSampling = false;
    long sampleBytes = BlockLayout.alignUp(target.getFileOffset() + 1) + sampledExtentBytes;
    return writer.getSizeBytes() + changedExtentBytes <= sampleBytes * MAX_SIZE_RATIO;
  }
}
