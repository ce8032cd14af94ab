package io.flipstore.objectstore;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** One DeleteObjects request, whose retries name only the objects that remain. */
final class S3BatchDeletion {
  private static final int MAX_OBJECT_COUNT = 1_000;

  /** A store on a file system unlinks and syncs every file before it replies. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  private final S3Location location;
  private List<ObjectIdentifier> remainingObjects;

  private S3BatchDeletion(S3Location location, List<ObjectIdentifier> objects) {
    this.location = location;
    remainingObjects = objects;
  }

  /**
   * Deletes {@code objects} from the server of {@code location}. The batches run in turn, because
   * Amazon S3 counts each object against its limit of 3,500 a second for one prefix.
   */
  static void deleteObjects(S3Location location, List<ObjectIdentifier> objects)
      throws IOException {
    for (int start = 0; start < objects.size(); start += MAX_OBJECT_COUNT) {
      List<ObjectIdentifier> batch =
          objects.subList(start, Math.min(objects.size(), start + MAX_OBJECT_COUNT));
      S3Location first = location.withKey(batch.get(0).key());
      first.sendRequest(
          "delete " + batch.size() + " objects from",
          new S3BatchDeletion(first, batch)::runAttempt);
    }
  }

  /** A reply with status 200 lists an error for each object that was not deleted. */
  private boolean runAttempt(S3Client client) {
    DeleteObjectsRequest request =
        DeleteObjectsRequest.builder()
            .bucket(location.bucket())
            .delete(delete -> delete.objects(remainingObjects).quiet(true))
            .overrideConfiguration(
                location.createOverrides().toBuilder()
                    .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                    .build())
            .build();
    List<S3Error> errors = client.deleteObjects(request).errors();
    if (errors.isEmpty()) {
      return true;
    }
    Set<String> failedKeys = errors.stream().map(S3Error::key).collect(Collectors.toSet());
    remainingObjects =
        remainingObjects.stream().filter(object -> failedKeys.contains(object.key())).toList();
    throw S3Errors.convertObjectError(errors.get(0));
  }
}
