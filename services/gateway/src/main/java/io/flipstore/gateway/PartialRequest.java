package io.flipstore.gateway;

/** The memory of the request that a connection is receiving. Confined to its event loop. */
final class PartialRequest {
  /** The user event that asks the pipeline's handlers to refuse what they have buffered. */
  static final Object EVICTION_EVENT = new Object();

  /** The copies of a request's bytes: as received, as text and as keys. */
  static final int COPY_COUNT = 3;

  /** The objects that describe one key, word or header. */
  static final int ITEM_OVERHEAD_BYTES = 160;

  private final MemoryAccount memory;
  private long reservedBytes;

  /** The input since the slice in which the last request ended. */
  private long inputBytes;

  /** What the decoder has taken since its last message. */
  private long undecodedBytes;

  private long chargedUndecodedBytes;
  private boolean isStarted;
  private boolean isInTransaction;

  PartialRequest(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns whether the caller has sent a part of a request or transaction. */
  boolean isIncomplete() {
    return isStarted || isInTransaction || undecodedBytes > 0;
  }

  boolean isRefusable() {
    return reservedBytes > MemoryAccount.GUARANTEED_BYTES;
  }

  void setInTransaction(boolean newIsInTransaction) {
    isInTransaction = newIsInTransaction;
  }

  /**
   * Reserves more for this request. If that fails, the caller must drop all that it has buffered.
   */
  boolean tryReserveBytes(long byteCount) {
    isStarted = true;
    boolean isReserved = memory.tryReserveForRequest(byteCount, reservedBytes + byteCount);
    if (isReserved) {
      reservedBytes += byteCount;
    }
    return isReserved;
  }

  void releaseReservation() {
    memory.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  /** Ends the request, and returns its reserved bytes, which the caller must release. */
  long takeReservation() {
    long byteCount = reservedBytes;
    reservedBytes = 0;
    isStarted = false;
    inputBytes = 0;
    if (!isInTransaction) {
      memory.inputWait.recordProgress();
    }
    return byteCount;
  }

  void recordInput(int byteCount) {
    inputBytes += byteCount;
    addUndecodedBytes(byteCount);
  }

  long getInputBytes() {
    return inputBytes;
  }

  void addUndecodedBytes(long byteCount) {
    undecodedBytes += byteCount;
  }

  long getUndecodedBytes() {
    return undecodedBytes;
  }

  /** Records that the decoder has produced a message. */
  void clearUndecodedBytes() {
    undecodedBytes = 0;
  }

  /** Charges what the decoder still holds after a read. Its buffer may be half empty. */
  void chargeUndecodedBytes() {
    long difference = 2 * undecodedBytes - chargedUndecodedBytes;
    chargedUndecodedBytes += difference;
    if (difference > 0) {
      memory.chargeBytes(difference);
    } else {
      memory.releaseBytes(-difference);
    }
  }

  void releaseAll() {
    releaseReservation();
    clearUndecodedBytes();
    chargeUndecodedBytes();
  }
}
