package io.flipstore.input.row;

/** Text that is already encoded, so that it is stored byte for byte. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Utf8Text(byte[] array) {}
