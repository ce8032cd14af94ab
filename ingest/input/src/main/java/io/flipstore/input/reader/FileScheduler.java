package io.flipstore.input.reader;

import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.row.ColumnSelection;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Assigns threads to files. Each thread gets a file of its own while files are left, because
 * decompression is sequential within a file. After that, threads share files. Thread-safe.
 */
final class FileScheduler implements Closeable {
  /** A file that threads are reading. The first of them opens the decoder. */
  static final class OpenFile {
    final InputFile file;
    volatile @Nullable FileDecoder decoder;
    volatile @Nullable FileColumns columns;
    private int threadCount;
    private boolean isExhausted;

    private OpenFile(InputFile file) {
      this.file = file;
    }

    /** Opens the decoder if needed, and returns its columns, or null for an empty file. */
    synchronized @Nullable FileColumns prepareDecoder(
        DecoderFactory decoders, ColumnSelection selection, PartitionColumns partitionColumns)
        throws IOException {
      if (decoder == null) {
        FileDecoder opened = decoders.openDecoder(file);
        decoder = opened;
        if (!opened.getHeader().getColumnNames().isEmpty()) {
          columns = new FileColumns(file, opened, selection, partitionColumns);
        }
      }
      return columns;
    }

    private long getConsumedBytes() {
      FileDecoder opened = decoder;
      return opened == null ? 0 : opened.getConsumedBytes();
    }

    private void closeDecoder() throws IOException {
      FileDecoder opened = decoder;
      if (opened != null) {
        opened.close();
      }
    }
  }

  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final Queue<InputFile> unopenedFiles;
  private final List<OpenFile> openFiles = new ArrayList<>();

  private final long totalBytes;
  private long finishedBytes;
  private long maxFileHeapBytes = -1;

  FileScheduler(List<InputFile> files) {
    // Largest first, so that the pass does not end with one thread decompressing a large file.
    unopenedFiles =
        new ArrayDeque<>(
            files.stream()
                .sorted(Comparator.comparingLong(InputFile::sizeBytes).reversed())
                .toList());
    totalBytes = files.stream().mapToLong(InputFile::sizeBytes).sum();
  }

  /** Returns the file for the calling thread's next split, or null if all are exhausted. */
  synchronized @Nullable OpenFile acquireFile() {
    List<OpenFile> candidates =
        openFiles.stream().filter(openFile -> !openFile.isExhausted).toList();
    OpenFile selected =
        candidates.stream()
            .min(Comparator.comparingInt(openFile -> openFile.threadCount))
            .orElse(null);
    if (!unopenedFiles.isEmpty()
        && (selected == null
            || (selected.threadCount > 0 && hasMemoryForAnotherFile(candidates)))) {
      selected = new OpenFile(unopenedFiles.remove());
      openFiles.add(selected);
    }
    if (selected != null) {
      selected.threadCount++;
    }
    return selected;
  }

  /**
   * Assumes that a file needs as much heap as the largest so far. Files open in descending size, so
   * that is rarely too little. Only the first file opens before any need is known.
   */
  private boolean hasMemoryForAnotherFile(List<OpenFile> candidates) {
    candidates.forEach(this::recordHeapBytes);

    return maxFileHeapBytes >= 0 && maxFileHeapBytes <= MAX_HEAP_BYTES / (candidates.size() + 1);
  }

  private void recordHeapBytes(OpenFile openFile) {
    FileDecoder decoder = openFile.decoder;
    if (decoder != null) {
      maxFileHeapBytes = Math.max(maxFileHeapBytes, decoder.getHeapBytes());
    }
  }

  /** Returns whether the file is finished: exhausted, and released by its last thread. */
  boolean releaseFile(OpenFile openFile, boolean isExhausted) throws IOException {
    synchronized (this) {
      recordHeapBytes(openFile);
      openFile.isExhausted |= isExhausted;
      if (--openFile.threadCount > 0 || !openFile.isExhausted) {
        return false;
      }
      openFiles.remove(openFile);
      finishedBytes += openFile.file.sizeBytes();
    }
    openFile.closeDecoder();
    return true;
  }

  synchronized double getProgress() {
    long consumedBytes =
        finishedBytes + openFiles.stream().mapToLong(OpenFile::getConsumedBytes).sum();
    return totalBytes == 0 ? 1 : (double) consumedBytes / (double) totalBytes;
  }

  @Override
  public synchronized void close() throws IOException {
    unopenedFiles.clear();
    for (OpenFile openFile : openFiles) {
      openFile.closeDecoder();
    }
    openFiles.clear();
  }
}
