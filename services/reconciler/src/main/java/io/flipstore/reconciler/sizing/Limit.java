package io.flipstore.reconciler.sizing;

/** The property of a server that decides the size of the smallest fleet. */
public enum Limit {
  DISK_SPACE,
  LOOKUP_RATE,
  /** Fewer servers could not download a swap's files before its deadline. */
  DOWNLOAD_RATE,
  /** Fewer servers could not write a swap's files before its deadline. */
  DISK_WRITE_RATE,
  /** Fewer servers could not transfer a day's rebuilds in a day. */
  REBUILD_RATE
}
