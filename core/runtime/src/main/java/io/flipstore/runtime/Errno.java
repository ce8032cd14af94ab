package io.flipstore.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;

/** Linux error numbers. The JDK reports them only as text, in the language of the locale. */
public enum Errno {
  EIO(5),
  ENOMEM(12),
  ENFILE(23),
  EMFILE(24),
  ENOSPC(28),
  ELOOP(40),
  /** A checksum of file system metadata is wrong. */
  EBADMSG(74),
  /** File system metadata is corrupt. */
  EUCLEAN(117);

  private final int number;
  private final String description;

  Errno(int number) {
    this.number = number;
    description = getDescription(number);
  }

  /** Returns whether {@code failure} shows that a path stays unusable until it is repaired. */
  public static boolean isCorruptPath(Throwable failure) {
    return EBADMSG.isCauseOf(failure)
        || EUCLEAN.isCauseOf(failure)
        // The JDK appends a text of its own to this description.
        || (failure instanceof FileSystemException e
            && String.valueOf(e.getReason()).startsWith(ELOOP.description));
  }

  /** Returns whether the message of {@code failure} ends with this error's text or number. */
  public boolean isCauseOf(Throwable failure) {
    String message = Errors.describe(failure);
    return message.endsWith(description) || message.endsWith("errno " + number);
  }

  @SuppressWarnings("restricted")
  private static String getDescription(int number) {
    Linker linker = Linker.nativeLinker();
    try {
      MemorySegment text =
          (MemorySegment)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("strerror"),
                      FunctionDescriptor.of(ADDRESS, JAVA_INT))
                  .invokeExact(number);
      return text.reinterpret(Long.MAX_VALUE)
          .getString(0, Charset.forName(System.getProperty("native.encoding")));
    } catch (Throwable e) {
      throw new LinkageError("Cannot call strerror", e);
    }
  }
}
