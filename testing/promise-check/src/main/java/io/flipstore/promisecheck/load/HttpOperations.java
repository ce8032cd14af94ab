package io.flipstore.promisecheck.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.promisecheck.cluster.Http;
import io.flipstore.promisecheck.cluster.Http.Response;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.history.Answer;
import io.flipstore.promisecheck.load.Operation.Kind;
import io.flipstore.promisecheck.load.Operation.Request;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lookups through a gateway's HTTP interface. */
record HttpOperations(Http http, Node gateway) {
  List<Operation> listOperations() {
    return List.of(
        new Operation("GET", Kind.SINGLE_KEY, this::getKey),
        new Operation("POST batch", Kind.BATCH, this::postBatch));
  }

  List<Answer> getKey(Request request) throws IOException {
    return getKey(request, "min_version=" + request.minVersion());
  }

  List<Answer> getKey(Request request, String query) throws IOException {
    String encodedKey = URLEncoder.encode(request.keys().getFirst(), UTF_8).replace("+", "%20");
    return request.createAnswers(
        List.of(sendRequest(request, "keys/" + encodedKey + "?" + query, null)),
        Response::version,
        response -> response.status() == 200 ? response.body() : null);
  }

  List<Answer> postBatch(Request request) throws IOException {
    return postBatch(request, "min_version=" + request.minVersion());
  }

  List<Answer> postBatch(Request request, String query) throws IOException {
    JsonNode body =
        Http.parseJson(
            sendRequest(request, "batch?" + query, Http.formatJson(Map.of("keys", request.keys())))
                .body());
    return request.createAnswers(
        body.required("results").valueStream().toList(),
        _ -> body.required("version").asLong(),
        result -> result.required("value").textValue());
  }

  private Response sendRequest(Request request, String resource, @Nullable String body)
      throws IOException {
    Response response;
    try {
      response = http.sendRequest(gateway, "/v1/tables/" + request.table() + "/" + resource, body);
    } catch (IOException e) {
      throw new IOException(e.toString(), e);
    }
    if (response.status() != 200 && response.status() != 404) {
      JsonNode error = Http.parseJson(response.body());
      throw new IOException(
          error.required("code").asText() + " " + error.required("message").asText());
    }
    return response;
  }
}
