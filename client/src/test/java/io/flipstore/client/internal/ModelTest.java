package io.flipstore.client.internal;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Marks a class whose tests run a {@link QueueingModel}. They use no real clock, so they run in
 * parallel, as far as the heap allows. CI selects them by their tag.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag("model")
@Execution(ExecutionMode.CONCURRENT)
@ExtendWith(ModelHeapLimiter.class)
@interface ModelTest {}
