package io.flipstore.format;

import java.util.List;
import java.util.function.Function;

/** Decides whether a build keeps its base's {@link ValueDictionary}, learns one, or has none. */
public final class DictionarySelector {
  /**
   * Another dictionary changes every stored value, and so forfeits the patches. It must shrink the
   * files to this ratio, as must a first one to be worth its coding time.
   */
  private static final double MAX_SIZE_RATIO = 0.9;

  /** One record in this many is not learned from, so that it shows the gain on unseen values. */
  private static final int HELD_OUT_DIVISOR = 5;

  private static final int MIN_FILE_BYTES = 2 * BlockLayout.BLOCK_BYTES;

  private final List<ValueSample.Entry> heldOut;
  private final long rowsPerFile;

  private DictionarySelector(List<ValueSample.Entry> heldOut, long rowsPerFile) {
    this.heldOut = heldOut;
    this.rowsPerFile = rowsPerFile;
  }

  /**
   * Returns {@link ValueDictionary#NONE} if a dictionary would save little.
   *
   * @param rowsPerFile the mean number of records in a partition
   * @param inherited the dictionary of the base, or {@link ValueDictionary#NONE}
   */
  public static ValueDictionary chooseDictionary(
      ValueSample sample, long rowsPerFile, ValueDictionary inherited) {
    List<ValueSample.Entry> entries = sample.getEntries();
    int heldOutCount = entries.size() / HELD_OUT_DIVISOR;
    if (heldOutCount == 0) {
      return ValueDictionary.NONE;
    }
    DictionarySelector selector =
        new DictionarySelector(entries.subList(0, heldOutCount), rowsPerFile);
    ValueDictionary learned =
        DictionaryTrainer.trainDictionary(
            entries.stream().skip(heldOutCount).map(ValueSample.Entry::value).toList(),
            rowsPerFile);
    ValueDictionary scrubbed =
        DictionaryScrubber.scrubDictionary(
            inherited, entries.stream().map(ValueSample.Entry::value).toList());
    return selector.chooseSmaller(scrubbed, selector.chooseSmaller(ValueDictionary.NONE, learned));
  }

  private ValueDictionary chooseSmaller(ValueDictionary preferred, ValueDictionary other) {
    return estimateFileBytes(other) < estimateFileBytes(preferred) * MAX_SIZE_RATIO
        ? other
        : preferred;
  }

  private double estimateFileBytes(ValueDictionary dictionary) {
    long bytes =
        sumPackedBytes(ValueSample.Entry::key)
            + heldOut.stream().mapToLong(ValueSample.Entry::otherBytes).sum();
    if (dictionary.isEmpty()) {
      bytes += sumPackedBytes(ValueSample.Entry::value);
    } else {
      ValueCompressor compressor = new ValueCompressor(dictionary);
      bytes += heldOut.stream().mapToLong(entry -> compressor.getStoredLength(entry.value())).sum();
    }
    return MIN_FILE_BYTES
        + dictionary.getSerializedBytes()
        + (double) bytes / heldOut.size() * rowsPerFile;
  }

  private long sumPackedBytes(Function<ValueSample.Entry, byte[]> field) {
    List<byte[]> fields = heldOut.stream().map(field).toList();
    return AlphabetSelector.sumStoredBytes(fields, AlphabetSelector.chooseAlphabet(fields, null));
  }
}
