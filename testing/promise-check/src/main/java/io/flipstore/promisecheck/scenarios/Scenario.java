package io.flipstore.promisecheck.scenarios;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method as a scenario, and describes its cluster. The method starts with {@code
 * Content.FIRST} live as version 1 and under load.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Scenario {
  /** The scenario runs once for each value. */
  int[] groupsPerZone() default 1;

  int serversPerGroup() default 1;

  int coordinatorCount() default 1;

  String[] gatewayZones() default "c";

  int deadlineSeconds() default 1800;

  boolean hasTls() default false;

  /** {@code NAME=VALUE} settings of the servers and coordinators. */
  String[] settings() default {};

  /** Whether gateways reach only their own zone's servers, which makes P4 observable. */
  boolean confinesGateways() default false;

  /**
   * Whether clients keep their caches, and most lookups are for a few keys. Otherwise only one
   * caller does, and every lookup of the others reaches a server.
   */
  boolean hasHotKeys() default false;

  /** Whether the cluster starts on the old installation, and without Java callers. */
  boolean isUpgrade() default false;

  /** Whether the Java callers of an upgrade use the client of the old installation. */
  boolean usesOldClient() default false;

  /** Whether the method starts with no running node, no table and no caller. */
  boolean startsStopped() default false;

  /** Whether the scenario takes several minutes, and so starts first. */
  boolean isLong() default false;
}
