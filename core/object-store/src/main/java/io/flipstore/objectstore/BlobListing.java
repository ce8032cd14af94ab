package io.flipstore.objectstore;

import java.util.List;

/**
 * The first entries of one level of a bucket.
 *
 * @param directoryKeys the common prefixes, each with its final slash
 * @param isTruncated whether there may be more entries
 */
public record BlobListing(List<BlobInfo> files, List<String> directoryKeys, boolean isTruncated) {}
