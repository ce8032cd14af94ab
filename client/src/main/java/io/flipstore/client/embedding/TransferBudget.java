package io.flipstore.client.embedding;

/** Bounds the large values that are arriving from servers. Implementations are thread-safe. */
public interface TransferBudget {
  TransferBudget UNLIMITED =
      new TransferBudget() {
        @Override
        public boolean tryReserveBytes(long byteCount) {
          return true;
        }

        @Override
        public void releaseBytes(long byteCount) {}
      };

  /** Returns false to drop a value of {@code byteCount} bytes, which fails its call. */
  boolean tryReserveBytes(long byteCount);

  void releaseBytes(long byteCount);
}
