package io.flipstore.input.text;

import static io.flipstore.input.text.BufferPool.HEADROOM_BYTES;

import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.file.FileContent;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.text.RecordScanner.Boundary;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a text file into splits of whole records, on several threads at once.
 *
 * <p>Each thread reads a range of bytes and scans it on the assumption that its first line break
 * ends a record. It then receives the previous range's incomplete last record, checks the
 * assumption by scanning only that record, and passes its own incomplete record on. A wrong
 * assumption (a line break inside quotes) costs a second scan, never a wrong boundary.
 */
public final class TextSplitter {
  /** Fits a value of the maximum size in which every byte is escaped. */
  public static final int MAX_RECORD_BYTES = 40 * 1024 * 1024;

  /**
   * @param scannedLength the length when the text was last found to have no boundary
   * @param mayHaveBoundary whether a line break was appended since then
   */
  private record IncompleteRecord(
      List<byte[]> chunks, int length, long line, int scannedLength, boolean mayHaveBoundary) {
    IncompleteRecord(long line) {
      this(List.of(), 0, line, 0, false);
    }

    IncompleteRecord(long line, byte[] text, int start, int end) {
      this(List.of(Arrays.copyOfRange(text, start, end)), end - start, line, end - start, false);
    }

    IncompleteRecord appendChunk(byte[] text, int start, int end, boolean hasLineBreak) {
      List<byte[]> allChunks = new ArrayList<>(chunks);
      allChunks.add(Arrays.copyOfRange(text, start, end));
      return new IncompleteRecord(
          allChunks, length + end - start, line, scannedLength, mayHaveBoundary || hasLineBreak);
    }

    boolean hasLineBreak() {
      return chunks.stream()
          .anyMatch(chunk -> Lines.findLineBreak(chunk, 0, chunk.length) < chunk.length);
    }

    void copyText(byte[] destination, int offset) {
      chunks.forEach(ByteBuffer.wrap(destination, offset, length)::put);
    }
  }

  private final FileContent content;
  private final InputFile file;
  private final RecordScanner scanner;
  private final BufferPool buffers;
  private final @Nullable InputStream sequentialStream;
  private final AtomicLong nextOffset;
  private CompletableFuture<IncompleteRecord> lastHandoff;
  private boolean isExhausted;

  public TextSplitter(
      FileContent content, InputSettings settings, RecordScanner scanner, BufferPool buffers)
      throws IOException {
    this.content = content;
    this.scanner = scanner;
    this.buffers = buffers;
    file = content.getFile();
    TextStream text = TextStream.open(content, settings);
    nextOffset = new AtomicLong(text.fileOffset());
    lastHandoff =
        CompletableFuture.completedFuture(new IncompleteRecord(settings.skippedLineCount() + 1L));
    if (text.fileOffset() >= 0
        && file.hasRandomAccess()
        && file.sizeBytes() > buffers.getSplitBytes()) {
      sequentialStream = null;
      content.close();
    } else {
      sequentialStream = text.stream();
    }
  }

  long getConsumedBytes() {
    return sequentialStream == null ? nextOffset.get() : content.getConsumedBytes();
  }

  /** Returns the next split, which may be empty, or null. The caller releases its buffer. */
  public @Nullable TextSplit readSplit() throws IOException {
    CompletableFuture<IncompleteRecord> handoff = new CompletableFuture<>();
    try {
      return readSplit(handoff);
    } catch (Throwable e) {
      // The thread with the next range waits for this handoff.
      handoff.completeExceptionally(e);
      throw e;
    }
  }

  private @Nullable TextSplit readSplit(CompletableFuture<IncompleteRecord> handoff)
      throws IOException {
    CompletableFuture<IncompleteRecord> previousHandoff;
    byte[] buffer;
    long offset;
    int length;
    boolean isLast;
    synchronized (this) {
      if (isExhausted) {
        return null;
      }
      previousHandoff = lastHandoff;
      lastHandoff = handoff;
      buffer = buffers.acquireBuffer();
      length =
          sequentialStream == null
              ? (int) Math.min(buffers.getSplitBytes(), file.sizeBytes() - nextOffset.get())
              : sequentialStream.readNBytes(buffer, HEADROOM_BYTES, buffers.getSplitBytes());
      offset = nextOffset.getAndAdd(length);
      isLast = length < buffers.getSplitBytes();
      isExhausted = isLast;
    }
    if (sequentialStream == null) {
      file.readFully(offset, buffer, HEADROOM_BYTES, length);
    }
    int bufferEnd = HEADROOM_BYTES + length;
    ZeroFill.checkRange(file.name(), buffer, HEADROOM_BYTES, bufferEnd);
    if (isLast) {
      TextSplit lastSplit = prependRecord(previousHandoff.join(), buffer, length);
      ZeroFill.checkLastSplit(file.name(), lastSplit);
      return lastSplit.removeEndOfFileMarker();
    }
    int firstLineBreak = Lines.findLineBreak(buffer, HEADROOM_BYTES, bufferEnd);
    int assumedStart = Lines.skipLineBreak(buffer, firstLineBreak, bufferEnd);
    Boundary assumed = scanner.findLastBoundary(buffer, assumedStart, bufferEnd);
    // The step runs on whichever thread is ready last, so the chain never waits for a wake-up.
    return previousHandoff
        .thenApply(record -> {
          // Joining and scanning a long record at each of its ranges would take quadratic time, so
          // it is scanned only if it may have ended, and has doubled since the last scan.
          boolean hasLineBreak = firstLineBreak < bufferEnd;
          if ((!hasLineBreak && !record.mayHaveBoundary())
              || record.length() + length
                  < Math.min(2L * record.scannedLength(), MAX_RECORD_BYTES)) {

            checkLength(record);
            handoff.complete(record.appendChunk(buffer, HEADROOM_BYTES, bufferEnd, hasLineBreak));
            return new TextSplit(buffer, bufferEnd, bufferEnd, record.line());
          }
          TextSplit range = prependRecord(record, buffer, length);
          int shift = range.end() - bufferEnd;
          Boundary last =
              confirmBoundary(
                  range,
                  assumedStart + shift,
                  new Boundary(assumed.index() + shift, assumed.lineCount()));
          handoff.complete(
              new IncompleteRecord(
                  range.firstLine() + last.lineCount(), range.text(), last.index(), range.end()));
          return new TextSplit(range.text(), range.start(), last.index(), range.firstLine());
        })
        .join();
  }

  /** Returns the last boundary of {@code range}, given that of a scan from {@code assumedStart}. */
  private Boundary confirmBoundary(TextSplit range, int assumedStart, Boundary assumed) {
    Boundary first = scanner.findLastBoundary(range.text(), range.start(), assumedStart);
    return first.index() == assumedStart
        ? new Boundary(assumed.index(), first.lineCount() + assumed.lineCount())
        : scanner.findLastBoundary(range.text(), range.start(), range.end());
  }

  private void checkLength(IncompleteRecord record) {
    if (record.length() > MAX_RECORD_BYTES) {
      throw new UncheckedIOException(
          new InputException(
              file.name()
                  + ":"
                  + record.line()
                  + ": the row exceeds the limit of "
                  + MAX_RECORD_BYTES
                  + " bytes; the limit for a value is "
                  + Limits.MAX_VALUE_BYTES
                  + (record.hasLineBreak()
                      ? ". If a quote is not closed, check --escape and --no-quotes"
                      : "")));
    }
  }

  private TextSplit prependRecord(IncompleteRecord record, byte[] buffer, int length) {
    checkLength(record);
    int prefixLength = record.length();
    if (prefixLength <= HEADROOM_BYTES) {
      record.copyText(buffer, HEADROOM_BYTES - prefixLength);
      return new TextSplit(
          buffer, HEADROOM_BYTES - prefixLength, HEADROOM_BYTES + length, record.line());
    }
    byte[] text = new byte[prefixLength + length];
    record.copyText(text, 0);
    System.arraycopy(buffer, HEADROOM_BYTES, text, prefixLength, length);
    buffers.releaseBuffer(buffer);
    return new TextSplit(text, 0, text.length, record.line());
  }
}
