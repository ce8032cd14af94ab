package io.flipstore.promisecheck.cluster;

/** A kind of node, with its documented default ports. */
public enum Role {
  BLOB_SERVICE("blob-service", 7400, 7401),
  COORDINATOR("coordinator", 7402, 7402),
  SERVER("server", 7410, 7411),
  GATEWAY("gateway", 7380, 7380);

  public static final int REDIS_PORT = 7381;

  final String command;
  final int listenPort;
  final int httpPort;

  Role(String command, int listenPort, int httpPort) {
    this.command = command;
    this.listenPort = listenPort;
    this.httpPort = httpPort;
  }
}
