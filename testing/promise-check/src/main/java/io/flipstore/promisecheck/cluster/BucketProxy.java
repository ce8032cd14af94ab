package io.flipstore.promisecheck.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/** A plaintext proxy of the blob service that answers the first manifest uploads with 503. */
public final class BucketProxy implements AutoCloseable {
  private static final Pattern MANIFEST_UPLOAD = Pattern.compile("PUT \\S*/manifest\\.json");
  private static final String ERROR_BODY = "<Error><Code>SlowDown</Code></Error>";
  private static final String ERROR_RESPONSE =
      "HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
          .formatted(ERROR_BODY.length(), ERROR_BODY);

  private final Node blobService;
  private final int maxRejectionCount;
  private final ServerSocket listener;
  private final AtomicInteger uploadCount = new AtomicInteger();

  private interface SocketTask {
    void run() throws IOException;
  }

  public BucketProxy(Node blobService, int maxRejectionCount) throws IOException {
    this.blobService = blobService;
    this.maxRejectionCount = maxRejectionCount;
    listener = new ServerSocket(0, 0, InetAddress.ofLiteral(Network.ROUTER_HOST));
    startTask(() -> {
      while (!listener.isClosed()) {
        Socket client = listener.accept();
        startTask(() -> forwardRequests(client));
      }
    });
  }

  /** Returns the command-line option that sends a command's bucket requests to this proxy. */
  public String getOption() {
    return "--set=blob_store.endpoints=http://"
        + Network.ROUTER_HOST
        + ":"
        + listener.getLocalPort();
  }

  public int getManifestUploadCount() {
    return uploadCount.get();
  }

  /** S3 clients do not pipeline, so a request line is at the start of a socket read. */
  private void forwardRequests(Socket client) throws IOException {
    try (client;
        Socket server =
            new Socket(
                InetAddress.ofLiteral(blobService.getHost()), Role.BLOB_SERVICE.listenPort)) {
      startTask(() -> {
        server.getInputStream().transferTo(client.getOutputStream());
        client.shutdownOutput();
      });
      InputStream input = client.getInputStream();
      byte[] buffer = new byte[65_536];
      for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
        if (MANIFEST_UPLOAD.matcher(new String(buffer, 0, length, ISO_8859_1)).lookingAt()
            && uploadCount.incrementAndGet() <= maxRejectionCount) {
          client.getOutputStream().write(ERROR_RESPONSE.getBytes(ISO_8859_1));
          input.transferTo(OutputStream.nullOutputStream());
          return;
        }
        server.getOutputStream().write(buffer, 0, length);
      }
    }
  }

  private static void startTask(SocketTask task) {
    Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (IOException _) {
        // A closed socket ends the task.
      }
    });
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
