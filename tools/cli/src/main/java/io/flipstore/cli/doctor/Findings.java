package io.flipstore.cli.doctor;

import io.flipstore.runtime.Errors;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Collects the results of checks. */
final class Findings {
  enum Severity {
    OK,
    WARNING,
    ERROR
  }

  record Finding(String check, Severity severity, String message) {}

  record Report(boolean isHealthy, List<Finding> findings) {}

  @FunctionalInterface
  interface Check {
    void run(Findings findings) throws Exception;
  }

  private final List<Finding> findings = new ArrayList<>();
  private String currentCheck = "";

  /** Runs {@code check}, whose findings get {@code name}. An exception becomes an error finding. */
  void runCheck(String name, Check check) {
    currentCheck = name;
    try {
      check.run(this);
    } catch (Exception e) {
      addError(Errors.describe(e));
    }
  }

  void addOk(String message) {
    findings.add(new Finding(currentCheck, Severity.OK, message));
  }

  void addWarning(String message) {
    findings.add(new Finding(currentCheck, Severity.WARNING, message));
  }

  void addError(String message) {
    findings.add(new Finding(currentCheck, Severity.ERROR, message));
  }

  Report toReport() {
    return new Report(
        findings.stream().noneMatch(finding -> finding.severity() == Severity.ERROR),
        List.copyOf(findings));
  }

  String formatReport() {
    return findings.stream()
        .map(finding ->
            "%-8s%-15s%s"
                .formatted(
                    finding.severity().name().toLowerCase(Locale.ROOT),
                    finding.check(),
                    finding.message()))
        .collect(Collectors.joining("\n"));
  }
}
