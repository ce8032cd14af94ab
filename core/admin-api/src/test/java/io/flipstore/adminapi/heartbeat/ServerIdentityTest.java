package io.flipstore.adminapi.heartbeat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.runtime.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ServerIdentityTest {
  @Test
  void identityWithoutCopyIdsIsRefusedAsTooOld() {
    byte[] json =
        """
        {"cluster_id":"c","id":"s","zone":"a","incarnation":1,"disk_id":2,"lookup_address":"h:1",\
        "http_address":"h:2","max_format_version":1,"fallbacks":[]}\
        """
            .getBytes(UTF_8);

    assertThatThrownBy(() -> Json.parse(json, ServerIdentity.class))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Servers before release 0.4.0 must be upgraded");
  }
}
