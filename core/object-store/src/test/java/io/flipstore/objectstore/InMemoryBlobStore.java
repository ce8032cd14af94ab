package io.flipstore.objectstore;

import io.flipstore.format.FileHandle;
import io.flipstore.format.Sha256;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;

/** A fake for the unit tests of all modules. Override a method to inject other faults. */
public class InMemoryBlobStore implements BlobStore {
  @SuppressWarnings("ArrayRecordComponent")
  private record StoredObject(BlobInfo info, byte[] content, Sha256 sha256) {}

  private final Map<String, StoredObject> objects = new ConcurrentSkipListMap<>();
  private volatile boolean isAvailable = true;

  /** While false, every call fails. */
  public void setAvailable(boolean isAvailable) {
    this.isAvailable = isAvailable;
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    getObjects().put(key, createObject(key, content));
  }

  @Override
  public void putFile(String key, Path file, Sha256 sha256) throws IOException {
    put(key, verifyContent(Files.readAllBytes(file), sha256));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    return getObjects().putIfAbsent(key, createObject(key, content)) == null;
  }

  @Override
  public boolean putFileIfAbsent(String key, FileHandle file, Sha256 sha256) throws IOException {
    return putIfAbsent(key, verifyContent(file.openStream(0).readAllBytes(), sha256));
  }

  @Override
  public BlobUpload startUpload(String key) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    return new BlobUpload() {
      @Override
      public void write(byte[] source, int offset, int length) {
        content.write(source, offset, length);
      }

      @Override
      public void complete() throws IOException {
        put(key, content.toByteArray());
      }
    };
  }

  @Override
  public Optional<byte[]> get(String key, int maxBytes) throws IOException {
    Optional<byte[]> content = findContent(key);
    if (content.isPresent()) {
      UnreadableRecordException.checkSize(key, content.get(), maxBytes);
    }
    return content;
  }

  private Optional<byte[]> findContent(String key) throws IOException {
    return Optional.ofNullable(getObjects().get(key)).map(object -> object.content().clone());
  }

  @Override
  public BlobDownload openRange(String key, long offset, long length, Duration progressTimeout)
      throws IOException {
    byte[] content = findContent(key).orElseThrow(() -> new BlobNotFoundException(key));
    int start = (int) Math.min(offset, content.length);
    ByteArrayInputStream range =
        new ByteArrayInputStream(content, start, (int) Math.min(length, content.length - start));
    return new BlobDownload() {

      @Override
      public int read(byte[] target, int targetOffset, int targetLength) {
        return range.read(target, targetOffset, targetLength);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Optional<BlobInfo> head(String key) throws IOException {
    return Optional.ofNullable(getObjects().get(key)).map(StoredObject::info);
  }

  @Override
  public List<BlobInfo> list(String keyPrefix) throws IOException {
    return getObjects().values().stream()
        .map(StoredObject::info)
        .filter(info -> info.key().startsWith(keyPrefix))
        .toList();
  }

  @Override
  public List<String> listDirectories(String keyPrefix) throws IOException {
    return list(keyPrefix).stream()
        .map(info -> info.key().substring(keyPrefix.length()))
        .filter(name -> name.contains("/"))
        .map(name -> name.substring(0, name.indexOf('/')))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public BlobListing listFirstEntries(String keyPrefix, int maxCount) throws IOException {
    List<BlobInfo> files = new ArrayList<>();
    Set<String> directoryKeys = new TreeSet<>();
    for (BlobInfo object : list(keyPrefix)) {
      if (files.size() + directoryKeys.size() == maxCount) {
        return new BlobListing(files, List.copyOf(directoryKeys), true);
      }
      int slashIndex = object.key().indexOf('/', keyPrefix.length());
      if (slashIndex < 0) {
        files.add(object);
      } else {
        directoryKeys.add(object.key().substring(0, slashIndex + 1));
      }
    }
    return new BlobListing(files, List.copyOf(directoryKeys), false);
  }

  @Override
  public void delete(String key) throws IOException {
    getObjects().remove(key);
  }

  @Override
  public Optional<Sha256> getStoredSha256(String key) throws IOException {
    StoredObject object = getObjects().get(key);
    if (object == null) {
      throw new BlobNotFoundException(key);
    }
    return Optional.of(object.sha256());
  }

  @Override
  public List<BlobVersion> listNoncurrentVersions(String keyPrefix) throws IOException {
    return List.of();
  }

  @Override
  public void deleteVersions(List<BlobVersion> versions) throws IOException {
    if (!versions.isEmpty()) {
      throw new IOException("The bucket has no versioning");
    }
  }

  @Override
  public void abortUploads(String keyPrefix) {}

  @Override
  public void close() {}

  private Map<String, StoredObject> getObjects() throws IOException {
    if (!isAvailable) {
      throw new IOException("The blob store is unavailable");
    }
    return objects;
  }

  private static byte[] verifyContent(byte[] content, Sha256 sha256) throws IOException {
    if (!Sha256.hashBytes(content).equals(sha256)) {
      throw new IOException("The upload does not have SHA-256 " + sha256);
    }
    return content;
  }

  private static StoredObject createObject(String key, byte[] content) {
    return new StoredObject(
        new BlobInfo(key, content.length, Instant.now(), UUID.randomUUID().toString()),
        content.clone(),
        Sha256.hashBytes(content));
  }
}
