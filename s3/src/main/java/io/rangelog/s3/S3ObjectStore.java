package io.rangelog.s3;

import io.rangelog.runtime.MissingObjectException;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.file.ThreadedObjectStoreQueue;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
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

  private final S3Location location;
  private final S3Client client;

  /** Takes the credentials from the SDK's default sources. */
  public S3ObjectStore(S3Location location) {
    this(location, DefaultCredentialsProvider.builder().build());
  }

  S3ObjectStore(S3Location location, AwsCredentialsProvider credentials) {
    this.location = location;
    S3ClientBuilder builder =
        S3Client.builder()
            .credentialsProvider(credentials)
            .defaultsMode(DefaultsMode.STANDARD)
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(ThreadedObjectStoreQueue.MAX_THREAD_COUNT))
            .overrideConfiguration(configuration -> configuration.apiCallTimeout(CALL_TIMEOUT))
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
    return getBytes(key, "bytes=" + offsetBytes + "-" + (offsetBytes + sizeBytes - 1));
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
    } catch (SdkException e) {
      throw convertFailure(e);
    }
  }

  private byte[] getBytes(String key, @Nullable String range) throws IOException {
    try (ResponseInputStream<GetObjectResponse> body =
        client.getObject(
            request ->
                request.bucket(location.bucket()).key(location.prefix() + key).range(range))) {
      // The SDK's own method grows its buffer from 32 bytes.
      byte[] bytes = new byte[Math.toIntExact(body.response().contentLength())];
      new DataInputStream(body).readFully(bytes);
      return bytes;
    } catch (NoSuchKeyException e) {
      throw new MissingObjectException(key);
    } catch (SdkException e) {
      if (e instanceof S3Exception response && response.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw convertFailure(e);
    }
  }

  /** Omits the text of a response, in which a server may repeat the request's credentials. */
  private IOException convertFailure(SdkException failure) {
    String subject = "S3 bucket " + location.bucket();
    if (failure instanceof NoSuchBucketException) {
      return new IOException(subject + " does not exist");
    }
    if (failure instanceof S3Exception response) {
      return new IOException(
          "%s answered HTTP %d %s%s"
              .formatted(
                  subject,
                  response.statusCode(),
                  response.awsErrorDetails().errorCode(),
                  response.statusCode() == FORBIDDEN
                      ? "; check the credentials and their permissions"
                      : ""));
    }
    return new IOException("request to " + subject + " failed: " + failure.getMessage());
  }
}
