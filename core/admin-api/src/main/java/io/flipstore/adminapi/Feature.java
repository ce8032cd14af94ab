package io.flipstore.adminapi;

/**
 * Something that older releases would misread. To add one, give it the level after the highest that
 * has been released, and call {@code FeatureLevel.enableFeature} in the command that first uses it.
 */
public enum Feature {
  /** Older servers and coordinators cannot read files with a value dictionary. */
  FILE_FORMAT_2(1, "File format 2"),

  /** An older leader would forget the limits, and publish without them. */
  CHANGE_LIMITS(1, "A limit on removed or changed keys"),

  /** An older leader would keep the zone and grant it leases. */
  ZONE_REMOVAL(1, "Removing a zone"),

  /** An older leader would forget the list, and an older server would answer with its keys. */
  SUPPRESSION(1, "Suppressing keys");

  private final int level;
  private final String description;

  Feature(int level, String description) {
    this.level = level;
    this.description = description;
  }

  /** Returns the lowest feature level at which a cluster may use it. */
  public int getLevel() {
    return level;
  }

  /** Returns the subject of a sentence. */
  public String getDescription() {
    return description;
  }
}
