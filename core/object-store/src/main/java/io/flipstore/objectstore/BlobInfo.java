package io.flipstore.objectstore;

import java.time.Instant;

/** The metadata of an object. {@code entityTag} changes whenever the content does. */
public record BlobInfo(String key, long sizeBytes, Instant lastModified, String entityTag) {}
