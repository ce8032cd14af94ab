package io.flipstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.client.internal.support.Projections;
import io.flipstore.protocol.fields.FieldSelection;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** The value of one key, or its absence, in one version of a table. */
public final class LookupResult {
  private final long version;
  private final String buildId;
  private final byte @Nullable [] value;

  /** Creates a result whose build id is empty. */
  public LookupResult(long version, byte @Nullable [] value) {
    this(version, "", value);
  }

  /** Creates a result. A null {@code value} means that the key is absent. */
  public LookupResult(long version, String buildId, byte @Nullable [] value) {
    this.version = version;
    this.buildId = buildId;
    this.value = value;
  }

  /** Returns the table version that answered. */
  public long version() {
    return version;
  }

  /**
   * Returns the id of the build that answered, as 16 hexadecimal digits. Unlike the version, it is
   * the same in every cluster that has a copy of the build. {@link #equals} ignores it.
   */
  public String buildId() {
    return buildId;
  }

  /** Returns whether the key exists. A key with an empty value is present. */
  public boolean isPresent() {
    return value != null;
  }

  /**
   * Returns the value, without copying it.
   *
   * @throws NoSuchElementException if the key is absent
   */
  public byte[] value() {
    if (value == null) {
      throw new NoSuchElementException("The key is absent in version " + version);
    }
    return value;
  }

  /** Returns the value, or null if the key is absent. */
  public byte @Nullable [] valueOrNull() {
    return value;
  }

  /** Returns {@link #value()} decoded as UTF-8. */
  public String valueAsString() {
    return new String(value(), UTF_8);
  }

  /**
   * Returns a top-level member of the value: the text of a string, or any other type as JSON.
   * Returns null if the member is null or missing, or the key is absent.
   *
   * @throws ValueTypeException if the value is not a JSON object
   */
  public @Nullable String getField(String name) {
    if (value == null) {
      return null;
    }
    byte[] @Nullable [] texts = Projections.selectFields(List.of(name)).extractFields(value);
    if (texts == null) {
      throw new ValueTypeException("The value is not a JSON object, so it has no fields");
    }
    return texts[0] == null ? null : new String(texts[0], UTF_8);
  }

  /** Projects whole values, which it leaves unchanged. */
  static List<LookupResult> projectResults(List<LookupResult> results, FieldSelection selection) {
    return Projections.checkResults(
        results.stream().map(result -> result.projectValue(selection)).toList(),
        LookupResult::valueOrNull,
        ValueTypeException::new);
  }

  private LookupResult projectValue(FieldSelection selection) {
    return value == null
        ? this
        : new LookupResult(version, buildId, selection.projectValue(value.clone()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LookupResult result
        && version == result.version
        && Arrays.equals(value, result.value);
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(version) + Arrays.hashCode(value);
  }

  /** Omits the value, so that a result can be logged. */
  @Override
  public String toString() {
    String content = value == null ? "absent" : value.length + " bytes";
    return "LookupResult[version " + version + ", " + content + "]";
  }
}
