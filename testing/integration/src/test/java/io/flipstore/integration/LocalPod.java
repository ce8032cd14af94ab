package io.flipstore.integration;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.RunningCommand;
import io.flipstore.localcluster.Installation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Runs a Kubernetes container's command and probes on this machine.
 *
 * @param replacements local values for the container's variables, mount paths and ports
 */
record LocalPod(
    String name, String host, String ip, JsonNode container, Map<String, String> replacements) {
  RunningCommand startProcess(Path hostsFile) throws IOException {
    Path binDirectory = Installation.getCurrent().home().resolve("bin");
    List<String> command = expandWords(container.path("command"));
    if (command.isEmpty()) {
      command.add(binDirectory.resolve("flipstore").toString());
    }
    command.addAll(expandWords(container.path("args")));
    ProcessBuilder builder = Commands.prepareFlipstore().command(command);
    Map<String, String> environment = builder.environment();
    container
        .path("env")
        .forEach(
            entry -> environment.put(entry.path("name").asText(), entry.path("value").asText()));
    environment.put("POD_NAME", name);
    environment.replace("FLIPSTORE_MEMORY_REQUEST", Long.toString(8L << 30));
    environment.put("PATH", binDirectory + File.pathSeparator + System.getenv("PATH"));
    environment.merge(
        "FLIPSTORE_JAVA_OPTIONS",
        " -XX:ActiveProcessorCount=2 -Djdk.net.hosts.file=" + hostsFile,
        String::concat);
    return new RunningCommand(builder);
  }

  boolean runProbe(String probeName, Path caFile) throws IOException, InterruptedException {
    JsonNode probe = container.required(probeName);
    List<String> command = expandWords(probe.at("/exec/command"));
    for (JsonNode port : container.path("ports")) {
      if (port.path("name").equals(probe.at("/httpGet/port"))) {
        String address = host + ":" + expandText(port.path("containerPort").asText());
        // Unlike the kubelet, this also verifies the wildcard certificate.
        command.addAll(
            List.of(
                "curl",
                "--fail",
                "--silent",
                "--noproxy",
                "*",
                "--cacert",
                caFile.toString(),
                "--resolve",
                address + ":" + ip,
                probe.at("/httpGet/scheme").asText()
                    + "://"
                    + address
                    + probe.at("/httpGet/path").asText()));
      }
    }
    return Commands.runProgram(command.toArray()).exitCode() == 0;
  }

  private List<String> expandWords(JsonNode words) {
    List<String> expanded = new ArrayList<>();
    words.forEach(word -> expanded.add(expandText(word.asText())));
    return expanded;
  }

  private String expandText(String text) {
    return Pattern.compile(
            replacements.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|")))
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(replacements.get(match.group())));
  }
}
