package io.flipstore.protocol.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringChannelOption;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Netty's socket implementations. */
public enum Transport {
  IO_URING,
  EPOLL,
  NIO;

  private static final int RING_ENTRY_COUNT = 1024;
  private static final short RECEIVE_BUFFER_GROUP = 0;
  private static final short RECEIVE_BUFFER_COUNT = 64;
  private static final int RECEIVE_BUFFER_BYTES = 32 * 1024;
  private static final int RECEIVE_BUFFER_BATCH_SIZE = 8;

  /** Returns this transport, or the next one that this machine supports. */
  public Transport selectAvailable() {
    return switch (this) {
      case IO_URING -> IoUring.isAvailable() ? this : EPOLL.selectAvailable();
      case EPOLL -> Epoll.isAvailable() ? this : NIO;
      case NIO -> this;
    };
  }

  /** Creates event loops on daemon threads. */
  public EventLoopGroup createEventLoopGroup(int threadCount, String threadName) {
    IoHandlerFactory factory =
        switch (this) {
          case IO_URING -> IoUringIoHandler.newFactory(createRingConfig());
          case EPOLL -> EpollIoHandler.newFactory();
          case NIO -> NioIoHandler.newFactory();
        };
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(threadName, true), factory);
  }

  public Class<? extends SocketChannel> getSocketChannelClass() {
    return switch (this) {
      case IO_URING -> IoUringSocketChannel.class;
      case EPOLL -> EpollSocketChannel.class;
      case NIO -> NioSocketChannel.class;
    };
  }

  public Class<? extends ServerSocketChannel> getServerChannelClass() {
    return switch (this) {
      case IO_URING -> IoUringServerSocketChannel.class;
      case EPOLL -> EpollServerSocketChannel.class;
      case NIO -> NioServerSocketChannel.class;
    };
  }

  /**
   * Applies this transport's fastest options to a server on a group from {@link
   * #createEventLoopGroup}.
   */
  public void configureServer(ServerBootstrap bootstrap) {
    if (this == IO_URING && IoUring.isRegisterBufferRingSupported()) {
      // With shared receive buffers one submission receives every message, instead of a poll and a
      // receive for each.
      bootstrap.childOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, RECEIVE_BUFFER_GROUP);
    }
  }

  private static IoUringIoHandlerConfig createRingConfig() {
    IoUringIoHandlerConfig config = new IoUringIoHandlerConfig().setRingSize(RING_ENTRY_COUNT);
    if (IoUring.isRegisterBufferRingSupported()) {
      config.setBufferRingConfig(
          IoUringBufferRingConfig.builder()
              .bufferGroupId(RECEIVE_BUFFER_GROUP)
              .bufferRingSize(RECEIVE_BUFFER_COUNT)
              .batchSize(RECEIVE_BUFFER_BATCH_SIZE)
              .allocator(new IoUringFixedBufferRingAllocator(RECEIVE_BUFFER_BYTES))
              .build());
    }
    return config;
  }
}
