package io.rangelog.s3;

import io.rangelog.runtime.MissingObjectException;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.StoreUnavailableException;
import io.rangelog.runtime.UnreadableObjectException;
import io.rangelog.runtime.file.ThreadedObjectStoreQueue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hc.core5.http.ConnectionClosedException;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Keeps the objects below a prefix of a bucket. It uses no multipart or conditional request. */
public final class S3ObjectStore implements ObjectStore {
  /** Includes the SDK's retries. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private static final int FORBIDDEN = 403;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** A timeout, throttling and the failures of a gateway say nothing about one object. */
  private static final Set<Integer> TRANSIENT_STATUS_CODES = Set.of(408, 429, 502, 503, 504);

  private final S3Location location;
  private final S3Client client;

  /** Takes the credentials from the SDK's default sources. */
  public S3ObjectStore(S3Location location) {
    this(location, DefaultCredentialsProvider.builder().build());
  }

  S3ObjectStore(S3Location location, AwsCredentialsProvider credentials) {
    this(location, credentials, CALL_TIMEOUT);
  }

  S3ObjectStore(S3Location location, AwsCredentialsProvider credentials, Duration callTimeout) {
    this.location = location;
    S3ClientBuilder builder =
        S3Client.builder()
            .credentialsProvider(credentials)
            .defaultsMode(DefaultsMode.STANDARD)
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(ThreadedObjectStoreQueue.MAX_THREAD_COUNT))
            .overrideConfiguration(configuration -> configuration.apiCallTimeout(callTimeout))
            // The archive has its own checksums, and not every server supports those of the SDK.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    if (location.region() != null) {
      builder.region(Region.of(location.region()));
    }
    if (location.endpoint() != null) {
      builder.endpointOverride(location.endpoint()).forcePathStyle(true);
    }
    try {
      client = builder.build();
    } catch (SdkException e) {
      throw new IllegalArgumentException(
          "no S3 client can be created; set the URI's region=REGION: " + e.getMessage(), e);
    }
  }

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    try {
      client.putObject(
          request -> request.bucket(location.bucket()).key(location.prefix() + key),
          RequestBody.fromContentProvider(
              () -> new ByteArrayInputStream(content), content.length, "application/octet-stream"));
    } catch (SdkException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    return getBytes(key, null);
  }

  @Override
  public byte[] getRange(String key, long offsetBytes, int sizeBytes) throws IOException {
    return getBytes(key, new ByteRange(offsetBytes, sizeBytes));
  }

  @Override
  public List<String> listKeys(String prefix) throws IOException {
    try {
      return client
          .listObjectsV2Paginator(
              request -> request.bucket(location.bucket()).prefix(location.prefix() + prefix))
          .contents()
          .stream()
          .map(S3Object::key)
          .map(key -> key.substring(location.prefix().length()))
          .toList();
    } catch (SdkException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public void deleteObject(String key) throws IOException {
    try {
      client.deleteObject(
          request -> request.bucket(location.bucket()).key(location.prefix() + key));
    } catch (NoSuchKeyException _) {
      // Some servers other than Amazon's report that the object is already gone.
    } catch (SdkException e) {
      throw convertFailure(e);
    }
  }

  /** The SDK's timeout covers the body only if a transformer reads it. */
  private byte[] getBytes(String key, @Nullable ByteRange range) throws IOException {
    try {
      return client.getObject(
          request ->
              request
                  .bucket(location.bucket())
                  .key(location.prefix() + key)
                  .range(range == null ? null : range.formatHeader()),
          (response, body) -> {
            if (range != null && response.contentRange() == null) {
              byte[] bytes = range.readFromWholeObject(body, response.contentLength());
              // Closing the body would download the rest.
              body.abort();
              return bytes;
            }
            if (range != null) {
              range.checkContentRange(response.contentRange(), response.contentLength());
            }
            return ByteRange.readBytes(body, response.contentLength());
          });
    } catch (NoSuchKeyException e) {
      throw new MissingObjectException(key);
    } catch (NoSuchBucketException e) {
      throw convertFailure(e);
    } catch (S3Exception e) {
      if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw isTransient(e)
          ? convertFailure(e)
          : new UnreadableObjectException(key, describeResponse(e));
    } catch (SdkException e) {
      throw convertFailure(e);
    }
  }

  private static boolean isTransient(SdkException failure) {
    if (failure instanceof S3Exception response) {
      return TRANSIENT_STATUS_CODES.contains(response.statusCode())
          || response.isThrottlingException();
    }
    return failure instanceof ApiCallTimeoutException
        || Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .anyMatch(
                cause ->
                    cause instanceof SocketException
                        || cause instanceof InterruptedIOException
                        || cause instanceof NoHttpResponseException
                        || cause instanceof ConnectionClosedException);
  }

  private String describeResponse(S3Exception response) {
    return "S3 bucket %s answered HTTP %d %s"
        .formatted(
            location.bucket(), response.statusCode(), response.awsErrorDetails().errorCode());
  }

  /** Omits the text of a response, in which a server may repeat the request's credentials. */
  private IOException convertFailure(SdkException failure) {
    String message = describeFailure(failure);
    return isTransient(failure) ? new StoreUnavailableException(message) : new IOException(message);
  }

  private String describeFailure(SdkException failure) {
    String subject = "S3 bucket " + location.bucket();
    if (failure instanceof NoSuchBucketException) {
      return subject + " does not exist";
    }
    if (failure instanceof S3Exception response) {
      return describeResponse(response)
          + (response.statusCode() == FORBIDDEN
              ? "; check the credentials and their permissions"
              : "");
    }
    return "request to " + subject + " failed: " + failure.getMessage();
  }
}
