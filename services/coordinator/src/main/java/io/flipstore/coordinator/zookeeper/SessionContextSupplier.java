package io.flipstore.coordinator.zookeeper;

import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ClientX509Util;
import org.apache.zookeeper.common.X509Exception;

/**
 * Creates the TLS context of a member's own session. Without a supplied context, ZooKeeper uses
 * Netty's default, which requires the certificate to name the loopback address whatever {@code
 * zookeeper.ssl.hostnameVerification} says. ZooKeeper instantiates it by name.
 */
public final class SessionContextSupplier implements Supplier<SSLContext> {
  static final String PROPERTY = "zookeeper.ssl.context.supplier.class";

  @Override
  public SSLContext get() {
    try (ClientX509Util certificates = new ClientX509Util()) {
      return certificates.createSSLContext(new ZKClientConfig());
    } catch (X509Exception e) {
      throw new IllegalStateException("Cannot load the certificate for the ZooKeeper session", e);
    }
  }
}
