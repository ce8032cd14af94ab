package io.flipstore.client.internal;

/** Why a connection closed. */
record ConnectionFailure(String reason, boolean isTokenRefused) {}
