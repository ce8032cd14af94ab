package io.flipstore.client.internal.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.unix.FileDescriptor;
import java.nio.channels.SelectableChannel;
import java.util.concurrent.locks.Lock;

/** Holds a lock while it handles the events of a socket, and not while it waits for them. */
final class LockingIoHandler implements IoHandler {
  private final IoHandler delegate;
  private final Lock lock;

  LockingIoHandler(IoHandler delegate, Lock lock) {
    this.delegate = delegate;
    this.lock = lock;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(
        handle instanceof NioIoHandle nio
            ? new LockingNioHandle(nio)
            : new LockingEpollHandle((EpollIoHandle) handle));
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private class LockingHandle<H extends IoHandle> implements IoHandle {
    final H handle;

    LockingHandle(H handle) {
      this.handle = handle;
    }

    @Override
    public final void handle(IoRegistration registration, IoEvent event) {
      lock.lock();
      try {
        handle.handle(registration, event);
      } finally {
        lock.unlock();
      }
    }

    @Override
    public final void registered() {
      handle.registered();
    }

    @Override
    public final void unregistered() {
      handle.unregistered();
    }

    @Override
    public final void close() throws Exception {
      lock.lock();
      try {
        handle.close();
      } finally {
        lock.unlock();
      }
    }
  }

  private final class LockingEpollHandle extends LockingHandle<EpollIoHandle>
      implements EpollIoHandle {
    LockingEpollHandle(EpollIoHandle handle) {
      super(handle);
    }

    @Override
    public FileDescriptor fd() {
      return handle.fd();
    }
  }

  private final class LockingNioHandle extends LockingHandle<NioIoHandle> implements NioIoHandle {
    LockingNioHandle(NioIoHandle handle) {
      super(handle);
    }

    @Override
    public SelectableChannel selectableChannel() {
      return handle.selectableChannel();
    }
  }
}
