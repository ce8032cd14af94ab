package io.flipstore.adminapi.status;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.runtime.HostCertificate;
import io.flipstore.runtime.NodeContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a server or coordinator reports about its own process.
 *
 * @param certificateProblem null unless its certificate has expired or expires soon
 * @param maxFeatureLevel the highest feature level that it supports
 */
public record ProcessStatus(
    String softwareVersion,
    boolean isCertificateExpired,
    @Nullable String certificateProblem,
    int maxFeatureLevel) {
  /** The status of a process that has not reported one. */
  public static final ProcessStatus UNKNOWN = new ProcessStatus("unknown", false, null, 0);

  public static ProcessStatus describeProcess(NodeContext node) {
    boolean isExpired = node.isCertificateExpired();
    return new ProcessStatus(
        Objects.requireNonNullElse(
            ProcessStatus.class.getPackage().getImplementationVersion(), UNKNOWN.softwareVersion),
        isExpired,
        node.findCertificateExpiry()
            .filter(HostCertificate::isExpiryWarningDue)
            .map(expiry -> "certificate " + (isExpired ? "expired" : "expires") + " at " + expiry)
            .orElse(null),
        FeatureLevels.MAX_LEVEL);
  }
}
