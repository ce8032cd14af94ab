package io.flipstore.format;

/**
 * The snapshot of a Delta Lake or Iceberg table that a build read.
 *
 * @param format {@code delta} or {@code iceberg}
 * @param location the directory or URL of the table
 * @param id the Delta Lake version or the Iceberg snapshot id, as {@code --snapshot} takes it
 */
public record InputSnapshot(String format, String location, String id) {
  /** Returns a text such as "snapshot 7 of delta table s3://lake/users". */
  public String formatText() {
    return "snapshot " + id + " of " + format + " table " + location;
  }
}
