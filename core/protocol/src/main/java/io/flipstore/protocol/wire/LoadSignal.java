package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The share of its lookups that a congested server asks clients to send to other replicas. The
 * share falls at the same constant rate on both ends, so a server without congestion sends nothing.
 * Not thread-safe.
 */
public final class LoadSignal {
  /** The time in which the share falls from 1 to 0. */
  private static final double RECOVERY_NANOS = 2e9;

  private static final double LOAD_DECREASE_FACTOR = 0.8;
  private static final int SCALE = 0xFFFF;

  private double share;
  private long updateNanos;

  public double getShare(long nowNanos) {
    return share == 0 ? 0 : Math.max(0, share - (double) (nowNanos - updateNanos) / RECOVERY_NANOS);
  }

  public void setShare(double newShare, long nowNanos) {
    share = newShare;
    updateNanos = nowNanos;
  }

  /** Asks for a fifth less than the load that the present share leaves. */
  public void raiseShare(long nowNanos) {
    setShare(1 - (1 - getShare(nowNanos)) * LOAD_DECREASE_FACTOR, nowNanos);
  }

  public void writeFrame(ByteBuf out, long nowNanos) {
    Frames.writeHeader(out, FrameType.LOAD, Frames.CONNECTION_REQUEST_ID, Short.BYTES);
    out.writeShort((int) (Math.min(1, getShare(nowNanos)) * SCALE));
  }

  public void readPayload(ByteBuf payload, long nowNanos) {
    Fields.requireBytes(payload, Short.BYTES);
    setShare((double) payload.readUnsignedShort() / SCALE, nowNanos);
  }
}
