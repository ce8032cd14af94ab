package io.flipstore.client.internal;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerState;
import java.lang.management.ManagementFactory;

/**
 * Prints the CPU time of the work that grows with the fleet, on the I/O threads of many clients
 * with 1,020 servers. Run it with the test class path. See journal/client-fleet-size.md.
 */
final class FleetSizeBenchmark {
  private static final int LOOKUPS_PER_CLIENT = 250;

  private FleetSizeBenchmark() {}

  public static void main(String[] arguments) {
    QueueingModel model = new QueueingModel(ClientTransport.UDP, 2, 170, 10_000, 15);
    int rate = LOOKUPS_PER_CLIENT * model.clients.size();
    model.runLoad(rate, 1, 30);
    for (int serverNumber = 0; serverNumber < 6; serverNumber++) {
      long lookupNanos = measureCpuNanos(() -> model.runLoad(rate, 1, 2));
      long maintenanceNanos =
          measureCpuNanos(() ->
              model.clients.forEach(client -> client.pool.maintainConnections(model.nowNanos)));
      Routing routing = model.clients.get(0).state.routing.routingLog.getRouting();
      Routing next =
          EndpointUpdateTest.createSuccessor(
              routing, routing.servers().get(serverNumber).withState(ServerState.UNAVAILABLE));
      model.clients.forEach(client -> client.state.routing.routingLog.publish(next));
      long changeNanos =
          measureCpuNanos(() ->
              model.clients.forEach(client -> client.pool.applyRouting(next, model.nowNanos)));
      System.out.printf(
          "Per client: maintenance %d us, a server's change of state %d us, a second of load %d us%n",
          maintenanceNanos / model.clients.size() / 1000,
          changeNanos / model.clients.size() / 1000,
          lookupNanos / model.clients.size() / 2000);
    }
  }

  private static long measureCpuNanos(Runnable action) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }
}
