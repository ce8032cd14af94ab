package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.Sha256;
import io.flipstore.protocol.Digests;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Encodes the objects under {@code build-ids/}. */
final class BuildIdRecords {
  private static final Pattern RETIREMENT =
      Pattern.compile(", \"retired_after_version\": ([0-9]{1,18})}\n\\z");

  private BuildIdRecords() {}

  static byte[] encodeBinding(Manifest manifest) {
    return encodeRecord(manifest, "");
  }

  static byte[] encodeRetirement(Manifest manifest, long highestVersion) {
    return encodeRecord(manifest, ", \"retired_after_version\": " + highestVersion);
  }

  /** Returns whether {@code stored} binds its id to {@code manifest}, retired or not. */
  static boolean isBoundTo(byte[] stored, Manifest manifest) {
    return Arrays.equals(
        stored,
        findRetiredVersion(stored)
            .map(version -> encodeRetirement(manifest, version))
            .orElseGet(() -> encodeBinding(manifest)));
  }

  /** Returns the {@code highestVersion} of {@link #encodeRetirement}, or empty for a binding. */
  static Optional<Long> findRetiredVersion(byte[] stored) {
    Matcher matcher = RETIREMENT.matcher(new String(stored, UTF_8));
    return matcher.find() ? Optional.of(Long.parseLong(matcher.group(1))) : Optional.empty();
  }

  private static byte[] encodeRecord(Manifest manifest, String optionalFields) {
    // Only fields that every later release reads the same way may enter the digest.
    MessageDigest digest = Digests.createSha256();
    digest.update((manifest.table() + " " + manifest.createdAt()).getBytes(UTF_8));
    for (PartitionInfo partition : manifest.partitions()) {
      if (partition.sha256() != null) {
        digest.update(partition.sha256().toBytes());
      }
    }
    return "{\"format_version\": 1, \"digest\": \"%s\"%s}\n"
        .formatted(Sha256.fromDigest(digest), optionalFields)
        .getBytes(UTF_8);
  }
}
