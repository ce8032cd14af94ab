package io.flipstore.objectstore;

/** One version of an object in a bucket with versioning. A delete marker has no content. */
public record BlobVersion(String key, String versionId, boolean isDeleteMarker) {}
