package io.flipstore.integration.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.builder.BuildSettings;
import io.flipstore.integration.support.CheckedTables;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.load.BenchDriver;
import io.flipstore.load.check.CheckReport;
import io.flipstore.load.generator.LoadGenerator;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.PublishRecord;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.awaitility.core.ConditionFactory;

/**
 * Three coordinators and two zones of one server. Each test loads and checks a table of its own.
 */
final class CoordinatorCluster implements AutoCloseable {
  static final String BLOB_SERVICE = "blob-service";
  static final List<String> COORDINATOR_IDS =
      List.of("coordinator-0", "coordinator-1", "coordinator-2");

  private static final int KEY_COUNT = 5_000;
  private static final int LOOKUPS_PER_SECOND = 400;

  final ProxyNetwork network = new ProxyNetwork();
  final TestCluster testCluster;
  final LocalCluster nodes;
  final CoordinatorClient client;

  private final CheckedTables tables;
  private LoadGenerator load;

  CoordinatorCluster(String name) throws IOException, InterruptedException {
    testCluster =
        TestCluster.start(
            name,
            options ->
                options
                    .coordinatorCount(COORDINATOR_IDS.size())
                    .zoneCount(2)
                    .groupsPerZone(1)
                    .serversPerZone(1)
                    .addOverrides("swap.settle_time=300ms", "swap.drain_time=1s")
                    .processCustomizer(network::connectNode));
    nodes = testCluster.getLocalCluster();
    tables = new CheckedTables(nodes, KEY_COUNT, BuildSettings.DEFAULTS.withPartitionCount(1));
    client = CoordinatorClient.create(nodes.loadConfiguration(), Duration.ofMinutes(2));
  }

  /** Returns a condition factory whose timeout is long enough for a busy machine. */
  static ConditionFactory prepareWait() {
    return await().atMost(Duration.ofMinutes(2)).pollInterval(Duration.ofMillis(30));
  }

  /** Pushes generation 1 of a new table, and starts checked lookups of it in every zone. */
  BenchDriver startTable() throws IOException {
    BenchDriver driver = tables.createTable();
    setSoakTime(Duration.ZERO);
    driver.pushGeneration(1);
    load = driver.startLoad(nodes.getZones(), LOOKUPS_PER_SECOND);
    waitForAnswers();
    return driver;
  }

  /** Stops the lookups, and asserts that all were answered correctly. */
  void finishTable() throws IOException {
    CheckReport report = tables.stopAndCheck();
    assertThat(report.errorCount()).as("%s", report).isZero();
    assertBucketAgreesOnVersions();
  }

  String getTable() {
    return tables.getDataset().name();
  }

  void setSoakTime(Duration soakTime) {
    client.updatePolicy(getTable(), Map.of("soak_millis", soakTime.toMillis()));
  }

  void waitForAnswers() {
    long answerCount = load.getAnswerCount();
    prepareWait().until(load::getAnswerCount, count -> count > answerCount);
  }

  /** Waits until one of {@code candidateIds} leads, and returns it. */
  String waitForLeader(List<String> candidateIds) {
    return prepareWait()
        .until(
            () ->
                candidateIds.stream()
                    .filter(id -> getStatus(id).role() == CoordinatorRole.LEADER)
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  /** Waits until all three are in the quorum, and returns the leader. */
  String waitForFullQuorum() {
    ServiceClient service = new ServiceClient(nodes.loadConfiguration());
    List<CoordinatorRole> roles = new ArrayList<>();
    prepareWait()
        .ignoreExceptionsMatching(e -> e instanceof IOException || e instanceof HttpException)
        .untilAsserted(() -> {
          roles.clear();
          for (String id : COORDINATOR_IDS) {
            roles.add(fetchRole(service, id));
          }
          assertThat(roles)
              .containsExactlyInAnyOrder(
                  CoordinatorRole.LEADER, CoordinatorRole.FOLLOWER, CoordinatorRole.FOLLOWER);
        });
    return COORDINATOR_IDS.get(roles.indexOf(CoordinatorRole.LEADER));
  }

  /** Unlike {@link #getStatus}, does not report a reply that takes a second as unreachable. */
  private CoordinatorRole fetchRole(ServiceClient service, String id) throws IOException {
    return service
        .getJson(
            nodes.getNode(id).getAddress(),
            CoordinatorApi.addVersion(CoordinatorApi.COORDINATOR_PATH),
            CoordinatorStatus.class,
            Duration.ofSeconds(30))
        .role();
  }

  CoordinatorStatus getStatus(String id) {
    return createClient(id).getCoordinators().getFirst();
  }

  /** Creates a client that knows only one coordinator, and does not retry. */
  CoordinatorClient createClient(String id) {
    CoordinatorAddress address = new CoordinatorAddress(id, nodes.getNode(id).getAddress());
    return CoordinatorClient.create(
        nodes.loadConfiguration().withSetting("coordinators", List.of(address)), Duration.ZERO);
  }

  static List<String> getOtherIds(String id) {
    return COORDINATOR_IDS.stream().filter(other -> !other.equals(id)).toList();
  }

  @Override
  public void close() throws IOException {
    try (network;
        testCluster) {
      tables.close();
    }
  }

  /** Asserts that no version number names one build in the state and another in the bucket. */
  private void assertBucketAgreesOnVersions() throws IOException {
    try (BlobStore store = testCluster.openBlobStore()) {
      BuildRepository repository = new BuildRepository(store);
      for (VersionStatus version : client.getTableStatus(getTable()).versions()) {
        PublishRecord record =
            prepareWait()
                .until(
                    () -> repository.readPublishRecord(getTable(), version.version()),
                    Optional::isPresent)
                .orElseThrow();
        assertThat(record.buildId()).isEqualTo(version.buildId());
      }
    }
  }
}
