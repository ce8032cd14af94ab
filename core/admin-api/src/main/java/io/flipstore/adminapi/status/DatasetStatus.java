package io.flipstore.adminapi.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a request to create a dataset.
 *
 * @param version the newest active version, if there is one
 * @param waitReason why the request must be sent again; null once the servers know the dataset
 */
public record DatasetStatus(
    String dataset, List<String> tables, @Nullable Long version, @Nullable String waitReason) {}
