package io.flipstore.local;

import io.flipstore.service.Configuration;
import io.flipstore.service.NodeContext;
import io.flipstore.service.TlsSettings;
import io.flipstore.service.http.HttpService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;

/**
 * Runs the {@code blob-service} module in this process. It has its own class loader, so that the
 * libraries of the S3 server stay off the class path of every other command.
 */
public final class BlobServiceNode {
  private static final String SERVICE_CLASS = "io.flipstore.blobservice.BlobService";

  private BlobServiceNode() {}

  /** Serves S3 on {@code address}, and metrics and health checks on the next port. */
  public static AutoCloseable start(NodeContext context, InetSocketAddress address)
      throws IOException, ReflectiveOperationException {
    context.checkListenAddress(address);
    HttpService monitoring =
        context.createHttpService(new InetSocketAddress(address.getAddress(), address.getPort() + 1), () -> true);
    AutoCloseable service = startS3Server(context, address);
    monitoring.start();
    return () -> {
      monitoring.close();
      service.close();
    };
  }

  private static AutoCloseable startS3Server(NodeContext context, InetSocketAddress address)
      throws IOException, ReflectiveOperationException {
    Configuration configuration = context.getConfiguration();
    Object[] arguments = {
      context.getDataDirectory().resolve("buckets"),
      address,
      configuration.getValue("blob_store.bucket", String.class),
      configuration.getValue("blob_store.access_key", String.class),
      configuration.getValue("blob_store.secret_key", String.class),
      configuration.findTls().map(TlsSettings::createSslContext).orElse(null)
    };
    ClassLoader loader = createClassLoader();
    Thread.currentThread().setContextClassLoader(loader);
    return (AutoCloseable)
        loader
            .loadClass(SERVICE_CLASS)
            .getMethod("start", Path.class, InetSocketAddress.class, String.class, String.class, String.class, SSLContext.class)
            .invoke(null, arguments);
  }

  private static ClassLoader createClassLoader() throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path jar : Installation.getCurrent().listJars("blob-service")) {
      urls.add(jar.toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }
}
