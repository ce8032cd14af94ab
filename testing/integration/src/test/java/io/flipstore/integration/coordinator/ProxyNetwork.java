package io.flipstore.integration.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.integration.support.TcpProxy;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalClusterOptions;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.localcluster.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Routes all traffic to the coordinators and the blob service through loopback proxies that can
 * hold it back, in each direction separately.
 *
 * <p>Each sender has a loopback address of its own, with a proxy on each destination port, and a
 * hosts file that resolves the other coordinators to it. Host names are needed because a ZooKeeper
 * member connects back to the address that its peer announces.
 */
final class ProxyNetwork implements AutoCloseable {
  /** The name of all servers together, as one side of a link. */
  static final String SERVERS = "servers";

  private static final int FIRST_HOST_NUMBER = 10;

  private record Link(String sender, String receiver) {
    Link reverse() {
      return new Link(/* sender= */ receiver, /* receiver= */ sender);
    }
  }

  private static final Pattern PUBLISH_RECORD_WRITE =
      Pattern.compile("PUT \\S*/versions/\\d+\\.json");

  private final List<TcpProxy> proxies = new ArrayList<>();
  private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
  private final Map<String, String> proxyHostsBySender = new HashMap<>();
  private volatile boolean blocksPublishRecords;

  /** A process customizer for {@link LocalClusterOptions}. */
  synchronized void connectNode(LocalNode node, ProcessBuilder process) {
    if (node.role() == NodeRole.BLOB_SERVICE) {
      return;
    }
    String sender = node.role() == NodeRole.SERVER ? SERVERS : node.id();
    try {
      Path configFile = Path.of(process.command().get(process.command().indexOf("--config") + 1));
      LocalCluster cluster = LocalCluster.open(configFile.getParent());
      List<LocalNode> coordinators = cluster.getNodes(NodeRole.COORDINATOR);
      LocalNode blobService = cluster.getNode(CoordinatorCluster.BLOB_SERVICE);
      Path hostsFile = cluster.getDirectory().resolve(sender + ".hosts");
      if (!proxyHostsBySender.containsKey(sender)) {
        String host = "127.0.0." + (FIRST_HOST_NUMBER + proxyHostsBySender.size());
        proxyHostsBySender.put(sender, host);
        startProxy(host, blobService.port(), new Link(sender, blobService.id()));
        List<String> hosts = new ArrayList<>(List.of("127.0.0.1 localhost " + sender + ".test"));
        for (LocalNode peer : coordinators) {
          if (!peer.equals(node)) {
            hosts.add(host + " " + peer.id() + ".test");
            for (int portOffset : List.of(0, 2, 3)) {
              startProxy(host, peer.port() + portOffset, new Link(sender, peer.id()));
            }
          }
        }
        Files.write(hostsFile, hosts);
      }
      List<String> entries =
          coordinators.stream()
              .map(peer ->
                  "{id: %s, address: '%s.test:%d'}".formatted(peer.id(), peer.id(), peer.port()))
              .toList();
      String endpoint = "http://" + proxyHostsBySender.get(sender) + ":" + blobService.port();
      Collections.addAll(
          process.command(),
          "--set",
          "coordinators=" + entries,
          "--set",
          "blob_store.endpoints=" + endpoint);
      process
          .environment()
          .merge(
              "FLIPSTORE_JAVA_OPTIONS",
              " -Djdk.net.hosts.file=" + hostsFile.getFileName(),
              String::concat);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Delays the bytes from {@code sender} to {@code receiver}, whichever of them connected. */
  void blockLink(String sender, String receiver) {
    blockedLinks.add(new Link(sender, receiver));
  }

  void unblockLink(String sender, String receiver) {
    blockedLinks.remove(new Link(sender, receiver));
  }

  void unblockAllLinks() {
    blockedLinks.clear();
  }

  void setBlocksPublishRecords(boolean blocksPublishRecords) {
    this.blocksPublishRecords = blocksPublishRecords;
  }

  @Override
  public synchronized void close() throws IOException {
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
  }

  private void startProxy(String host, int port, Link link) {
    TcpProxy.Filters filters =
        new TcpProxy.Filters(createFilter(link), createFilter(link.reverse()));
    proxies.add(new TcpProxy(host, port, () -> port, () -> filters));
  }

  private TcpProxy.Filter createFilter(Link link) {
    return (buffer, byteCount) -> {
      boolean isPublishRecord =
          PUBLISH_RECORD_WRITE
              .matcher(new String(buffer, 0, Math.clamp(byteCount, 0, 512), UTF_8))
              .lookingAt();
      while (blockedLinks.contains(link) || (isPublishRecord && blocksPublishRecords)) {
        Thread.sleep(20);
      }
    };
  }
}
