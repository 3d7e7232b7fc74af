package io.rangelog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.RangelogClient;
import io.rangelog.gateway.api.Api;
import io.rangelog.gateway.api.ApiLimits;
import io.rangelog.gateway.http.Route;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The Python test checks the responses against the same description. */
class OpenApiTest {
  private final JsonNode description =
      JsonMapper.shared().readTree(Gateway.class.getResourceAsStream("openapi.json"));

  @Test
  void describesExactlyTheRoutesAndTheirQueryParameters() {
    List<String> described = new ArrayList<>();
    for (var path : description.get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        if (!operation.getKey().equals("parameters")) {
          described.add(
              formatOperation(
                  operation.getKey(),
                  path.getKey(),
                  listParameters(operation.getValue(), "query")));
        }
      }
      assertThat(listParameters(path.getValue(), "path").stream().map(name -> "{" + name + "}"))
          .containsExactlyElementsOf(
              List.of(path.getKey().split("/")).stream().filter(s -> s.startsWith("{")).toList());
    }
    try (Api api =
        new Api(
            RangelogClient::connect,
            new ApiLimits(1, 1, 1, 1, 1, Duration.ZERO, new SharedHeapBudget()))) {
      assertThat(api.createRoutes(() -> ""))
          .map(
              (Route route) ->
                  formatOperation(route.method().name(), route.path(), route.queryParameters()))
          .containsExactlyInAnyOrderElementsOf(described);
    }
  }

  @Test
  void everyReferenceResolves() {
    assertThat(description.findValues("$ref"))
        .isNotEmpty()
        .noneMatch(reference -> resolveReference(reference).isMissingNode());
  }

  private List<String> listParameters(JsonNode owner, String location) {
    return owner
        .path("parameters")
        .valueStream()
        .map(parameter -> resolveReference(parameter.get("$ref")))
        .filter(parameter -> parameter.get("in").asString().equals(location))
        .map(parameter -> parameter.get("name").asString())
        .toList();
  }

  private JsonNode resolveReference(JsonNode reference) {
    return description.at(reference.asString().substring(1));
  }

  private static String formatOperation(String method, String path, List<String> parameters) {
    return method.toUpperCase(Locale.ROOT)
        + " "
        + path
        + " "
        + parameters.stream().sorted().toList();
  }
}
