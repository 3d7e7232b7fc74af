package io.rangelog.s3;

import java.net.URI;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of {@code s3://BUCKET/PREFIX?region=REGION&endpoint=URL}.
 *
 * @param prefix empty, or ends with {@code /}
 * @param region null selects the region of the SDK's environment
 * @param endpoint null selects Amazon S3
 */
public record S3Location(
    String bucket, String prefix, @Nullable String region, @Nullable URI endpoint) {
  private static final Pattern BUCKET_PATTERN = Pattern.compile("[A-Za-z0-9._-]+");

  /**
   * Parses an {@code s3} URI.
   *
   * @throws IllegalArgumentException with a message that quotes no value, which might be a secret
   */
  public static S3Location parseUri(URI uri) {
    if (uri.getAuthority() == null || !BUCKET_PATTERN.matcher(uri.getAuthority()).matches()) {
      throw new IllegalArgumentException(
          "expected s3://BUCKET/PREFIX; credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    }
    String region = null;
    URI endpoint = null;
    for (String parameter :
        uri.getQuery() == null ? new String[0] : uri.getQuery().split("&", -1)) {
      String value = parameter.substring(parameter.indexOf('=') + 1);
      if (parameter.matches("region=[\\w-]+")) {
        region = value;
      } else if (parameter.matches("endpoint=https?://[^@]+")) {
        endpoint = URI.create(value);
      } else {
        throw new IllegalArgumentException(
            "an s3 URI takes only the parameters region=REGION and endpoint=http[s]://HOST[:PORT]");
      }
    }
    String path = uri.getPath().replaceAll("^/+|/+$", "");
    return new S3Location(
        uri.getAuthority(),
        path.isEmpty() ? "" : path + "/",
        // Servers without regions accept this one in signatures.
        region == null && endpoint != null ? "us-east-1" : region,
        endpoint);
  }
}
