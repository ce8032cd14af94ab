package io.flipstore.reconciler.state;

/**
 * The durable facts of one server.
 *
 * @param diskId identifies its data directory
 */
public record ServerRecord(
    int number,
    String id,
    String zone,
    int group,
    long diskId,
    String lookupAddress,
    String httpAddress,
    Availability availability,
    Membership membership) {
  /** The failure detector's last decision, kept so that a new leader starts from it. */
  public enum Availability {
    AVAILABLE,
    UNAVAILABLE,
    /** Unavailable for longer than the repair grace period. */
    LOST
  }

  /** What operators have asked for. */
  public enum Membership {
    MEMBER,
    DRAINING,
    DECOMMISSIONED
  }

  public ServerRecord withStatus(Availability newAvailability, Membership newMembership) {
    return new ServerRecord(
        number,
        id,
        zone,
        group,
        diskId,
        lookupAddress,
        httpAddress,
        newAvailability,
        newMembership);
  }

  public ServerRecord withGroup(int newGroup) {
    return new ServerRecord(
        number, id, zone, newGroup, diskId, lookupAddress, httpAddress, availability, membership);
  }
}
