package io.flipstore.client.internal.transport;

/** Why a connection closed. */
public record ConnectionFailure(String reason, boolean isTokenRefused) {}
