package io.flipstore.input;

import io.flipstore.input.row.ColumnMapping;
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
  static final class Assignment {
    final InputFile file;
    volatile @Nullable FileDecoder decoder;
    private @Nullable ColumnMapping mapping;
    private int threadCount;
    private boolean isExhausted;

    private Assignment(InputFile file) {
      this.file = file;
    }

    /** Opens the decoder if needed, and returns its columns, or null for an empty file. */
    synchronized @Nullable ColumnMapping prepareDecoder(
        DecoderFactory decoders, ColumnSelection selection) throws IOException {
      if (decoder == null) {
        FileDecoder opened = decoders.openDecoder(file);
        decoder = opened;
        if (!opened.getHeader().columnNames().isEmpty()) {
          mapping = opened.selectColumns(selection);
        }
      }
      return mapping;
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

  private final Queue<InputFile> unopenedFiles;
  private final List<Assignment> assignments = new ArrayList<>();
  private final int maxOpenFileCount;
  private final long totalBytes;
  private long finishedBytes;

  FileScheduler(List<InputFile> files, int maxOpenFileCount) {
    this.maxOpenFileCount = maxOpenFileCount;
    // Largest first, so that the pass does not end with one thread decompressing a large file.
    unopenedFiles =
        new ArrayDeque<>(
            files.stream()
                .sorted(Comparator.comparingLong(InputFile::sizeBytes).reversed())
                .toList());
    totalBytes = files.stream().mapToLong(InputFile::sizeBytes).sum();
  }

  /** Returns the file for the calling thread's next split, or null if all are exhausted. */
  synchronized @Nullable Assignment acquireFile() {
    List<Assignment> candidates =
        assignments.stream().filter(assignment -> !assignment.isExhausted).toList();
    Assignment selected =
        candidates.stream()
            .min(Comparator.comparingInt(assignment -> assignment.threadCount))
            .orElse(null);
    if (!unopenedFiles.isEmpty()
        && (selected == null
            || (selected.threadCount > 0 && candidates.size() < maxOpenFileCount))) {
      selected = new Assignment(unopenedFiles.remove());
      assignments.add(selected);
    }
    if (selected != null) {
      selected.threadCount++;
    }
    return selected;
  }

  void releaseFile(Assignment assignment, boolean isExhausted) throws IOException {
    synchronized (this) {
      assignment.isExhausted |= isExhausted;
      if (--assignment.threadCount > 0 || !assignment.isExhausted) {
        return;
      }
      assignments.remove(assignment);
      finishedBytes += assignment.file.sizeBytes();
    }
    assignment.closeDecoder();
  }

  synchronized double getProgress() {
    long consumedBytes =
        finishedBytes + assignments.stream().mapToLong(Assignment::getConsumedBytes).sum();
    return totalBytes == 0 ? 1 : (double) consumedBytes / (double) totalBytes;
  }

  @Override
  public synchronized void close() throws IOException {
    unopenedFiles.clear();
    for (Assignment assignment : assignments) {
      assignment.closeDecoder();
    }
    assignments.clear();
  }
}
