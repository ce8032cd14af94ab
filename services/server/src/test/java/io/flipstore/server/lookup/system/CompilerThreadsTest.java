package io.flipstore.server.lookup.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerThreadsTest {
  /** HotSpot does not promise its thread names, so a new JDK could turn the wait off silently. */
  @Test
  void findsTheThreadsOfEachCompiler() {
    String maxLevel =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("TieredStopAtLevel")
            .getValue();

    assertThat(CompilerThreads.listThreadIds())
        .hasSizeGreaterThanOrEqualTo(maxLevel.equals("4") ? 2 : 1);
  }
}
