package io.flipstore.builder;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.FileHandle;
import io.flipstore.format.FileVerifier;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.PatchReader;
import io.flipstore.format.PatchSpec;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobNotFoundException;
import io.flipstore.objectstore.BlobReader;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.partitioner.Interrupts;
import io.flipstore.partitioner.TemporaryDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the partitions of one build, each through a temporary file. If the target has the base, a
 * file is produced from that and its patch, so only the patch leaves the source. Thread-safe.
 */
final class PartitionCopier {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionCopier.class);
  private static final int BUFFER_BYTES = 256 * 1024;

  /** {@code hasPatch} says whether the target has the patch, for its own servers. */
  record Outcome(boolean isReused, boolean isPatched, boolean hasPatch) {}

  /** Fills a buffer with the next bytes of a file, and leaves it empty at the end. */
  @FunctionalInterface
  private interface ChunkReader {
    void readChunk(ByteBuffer chunk) throws IOException;
  }

  private final BlobStore source;
  private final BlobStore target;
  private final Manifest manifest;
  private final Set<String> existingKeys;
  private final boolean hasBase;
  private final SuppressionCheck suppression;
  private final TemporaryDirectory directory;
  private final AtomicLong transferredBytes = new AtomicLong();

  /** {@code existingKeys} and {@code hasBase} describe the target. */
  PartitionCopier(
      BlobStore source,
      BlobStore target,
      Manifest manifest,
      Set<String> existingKeys,
      boolean hasBase,
      SuppressionCheck suppression,
      TemporaryDirectory directory) {
    this.source = source;
    this.target = target;
    this.manifest = manifest;
    this.existingKeys = existingKeys;
    this.hasBase = hasBase;
    this.suppression = suppression;
    this.directory = directory;
  }

  long getTransferredBytes() {
    return transferredBytes.get();
  }

  Outcome copyPartition(int partition) throws IOException {
    boolean hasStoredPatch = existingKeys.contains(getPatchKey(partition));
    if (existingKeys.contains(getFileKey(partition))) {
      verifyTargetFile(partition);
      suppression.checkTargetFile(partition);
      return new Outcome(/* isReused= */ true, /* isPatched= */ false, hasStoredPatch);
    }
    Optional<PatchSpec> patch = PatchSpec.findInManifest(manifest, partition);
    boolean isPatched = hasBase && patch.isPresent() && tryCopyByPatch(patch.get());
    if (!isPatched) {
      try (InputStream content = new BlobReader(source, getFileKey(partition)).openStream();
          FileHandle file = directory.createFile()) {
        writeVerifiedFile(partition, createChunkReader(content), file, "source's");
        transferredBytes.addAndGet(file.getSizeBytes());
        suppression.checkFile(partition, file);
        uploadPartition(partition, file);
      }
    }
    return new Outcome(/* isReused= */ false, isPatched, isPatched || hasStoredPatch);
  }

  /** Returns false if the patch or the base is missing, as after a purge, or damaged. */
  private boolean tryCopyByPatch(PatchSpec spec) throws IOException {
    int partition = spec.partition();
    try (FileHandle patch = directory.createFile();
        FileHandle file = directory.createFile()) {
      try {
        downloadPatch(partition, patch);
        applyPatch(spec, patch, file);
      } catch (BlobNotFoundException | CorruptFileException e) {
        LOG.warn("Copying partition {} in full: {}", partition, e.getMessage());
        return false;
      }
      suppression.checkFile(partition, file);
      // First, so that a resumed copy finds the patch of each file that it keeps.
      uploadFile(getPatchKey(partition), patch, Sha256.hashStream(patch.openStream(0)));
      uploadPartition(partition, file);
      return true;
    }
  }

  private void downloadPatch(int partition, FileHandle patch) throws IOException {
    long sizeBytes = manifest.partitions().get(partition).patchBytes();
    try (InputStream content =
            new BlobReader(source, getPatchKey(partition)).openRange(0, sizeBytes);
        OutputStream output = Channels.newOutputStream(patch.getWriteChannel())) {
      transferredBytes.addAndGet(content.transferTo(output));
    }
  }

  private void applyPatch(PatchSpec spec, FileHandle patch, FileHandle file) throws IOException {
    String baseKey =
        BucketLayout.getPartitionKey(manifest.table(), spec.baseBuildId(), spec.partition());
    byte[] baseBytes = new byte[BUFFER_BYTES];
    try (InputStream base = new BlobReader(target, baseKey).openStream()) {
      PatchReader reader =
          new PatchReader(
              patch.openStream(0),
              getPatchKey(spec.partition()),
              spec,
              () -> ByteBuffer.wrap(baseBytes, 0, base.readNBytes(baseBytes, 0, BUFFER_BYTES)));
      writeVerifiedFile(spec.partition(), reader::readTarget, file, "patched");
    }
  }

  private void writeVerifiedFile(int partition, ChunkReader reader, FileHandle file, String origin)
      throws IOException {
    try (OutputStream output = Channels.newOutputStream(file.getWriteChannel())) {
      verifyChunks(partition, reader, output, origin);
    }
  }

  private void verifyChunks(int partition, ChunkReader reader, OutputStream output, String origin)
      throws IOException {
    FileVerifier verifier = new FileVerifier(manifest.partitions().get(partition));
    ByteBuffer chunk = ByteBuffer.allocate(BUFFER_BYTES);
    do {
      Interrupts.checkInterrupt();
      reader.readChunk(chunk.clear());
      verifier.addBytes(chunk.flip());
      output.write(chunk.array(), 0, chunk.limit());
    } while (chunk.hasRemaining());
    verifier.verifyFile("the " + origin + " " + getFileKey(partition));
  }

  /** Reads the file unless the store has the digest that it verified at the upload. */
  private void verifyTargetFile(int partition) throws IOException {
    Sha256 expected = manifest.partitions().get(partition).sha256();
    String key = getFileKey(partition);
    if (expected == null || !target.getStoredSha256(key).equals(Optional.of(expected))) {
      try (InputStream content = new BlobReader(target, key).openStream()) {
        verifyChunks(
            partition, createChunkReader(content), OutputStream.nullOutputStream(), "target's");
      } catch (CorruptFileException e) {
        throw new IOException(e.getMessage() + ". Delete that object, and copy again", e);
      }
    }
  }

  private void uploadPartition(int partition, FileHandle file) throws IOException {
    PartitionInfo info = manifest.partitions().get(partition);
    uploadFile(
        getFileKey(partition),
        file,
        info.sha256() != null ? info.sha256() : Sha256.hashStream(file.openStream(0)));
  }

  private void uploadFile(String key, FileHandle file, Sha256 sha256) throws IOException {
    if (!new BuildRepository(target).createFile(key, file, sha256)) {
      throw new IOException(BuildRepository.describeForeignObject(key));
    }
  }

  private static ChunkReader createChunkReader(InputStream content) {
    return chunk ->
        chunk.position(content.readNBytes(chunk.array(), chunk.arrayOffset(), chunk.capacity()));
  }

  private String getFileKey(int partition) {
    return BucketLayout.getPartitionKey(manifest.table(), manifest.buildId(), partition);
  }

  private String getPatchKey(int partition) {
    return BucketLayout.getPatchKey(manifest.table(), manifest.buildId(), partition);
  }
}
