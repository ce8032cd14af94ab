package io.flipstore.input.text;

import io.flipstore.input.InputSettings;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.decoder.RowOutput;
import io.flipstore.input.file.FileContent;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The handling of splits that the text formats share. */
public abstract class TextDecoder implements FileDecoder {
  private final FileContent content;
  private final BufferPool buffers;
  private final TextSplitter splitter;
  private final AtomicReference<@Nullable TextSplit> unreadSplit = new AtomicReference<>();

  protected TextDecoder(
      FileContent content, InputSettings settings, RecordScanner scanner, BufferPool buffers)
      throws IOException {
    this.content = content;
    this.buffers = buffers;
    splitter = new TextSplitter(content, settings, scanner, buffers);
  }

  protected abstract void parseSplit(TextSplit split, RowOutput output) throws IOException;

  @Override
  public final boolean readNextSplit(RowOutput output) throws IOException {
    TextSplit split = takeSplit();
    if (split == null) {
      return false;
    }
    parseSplit(split, output);
    buffers.releaseBuffer(split.text());
    return true;
  }

  protected final @Nullable TextSplit takeSplit() throws IOException {
    TextSplit split = unreadSplit.getAndSet(null);
    if (split == null) {
      split = splitter.readSplit();
      if (split != null) {
        split.checkUtf8(getFileName());
      }
    }
    return split;
  }

  /** Makes {@code split}, which was taken to read the header, the next split. */
  protected final void pushBackSplit(TextSplit split) {
    unreadSplit.set(split);
  }

  protected final String getFileName() {
    return content.getFile().name();
  }

  @Override
  public final long getConsumedBytes() {
    return splitter.getConsumedBytes();
  }

  @Override
  public final void close() throws IOException {
    content.close();
  }
}
