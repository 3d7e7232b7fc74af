package io.rangelog.cli.common;

import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.file.DirectoryObjectStore;
import io.rangelog.s3.S3Location;
import io.rangelog.s3.S3ObjectStore;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --archive} option. No error quotes its value, which might contain a secret. */
public final class ArchiveOption {
  @Option(
      names = "--archive",
      paramLabel = "URI",
      description =
          "Archive all topics in file:///DIRECTORY or s3://BUCKET/PREFIX[?region=R&endpoint=URL].")
  private @Nullable String uri;

  public Optional<String> getUri() {
    return Optional.ofNullable(uri);
  }

  /** Checks the URI, and sends no request. */
  public Optional<ObjectStore> openStore() {
    return getUri().map(present -> openStore("--archive", present));
  }

  /** Errors name {@code option} in place of {@code uri}. */
  public static ObjectStore openStore(String option, String uri) {
    try {
      return createStore(new URI(uri));
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(option + " is not a URI: " + e.getReason());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(option + " is invalid: " + e.getMessage(), e);
    }
  }

  private static ObjectStore createStore(URI location) {
    return switch (String.valueOf(location.getScheme())) {
      case "file" -> new DirectoryObjectStore(Path.of(location));
      case "s3" -> new S3ObjectStore(S3Location.parseUri(location));
      default ->
          throw new IllegalArgumentException("expected file:///DIRECTORY or s3://BUCKET/PREFIX");
    };
  }
}
