package io.rangelog.s3;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS process on loopback with one bucket. {@code bin/install-tools} installs it. */
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "archive";
  public static final String ACCESS_KEY = "test-access-key";
  public static final String SECRET_KEY = "test-secret-key";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Process process;
  private final URI endpoint;

  public S3Server(Path directory) throws IOException, InterruptedException {
    Files.writeString(
        directory.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(ACCESS_KEY, SECRET_KEY));
    List<String> command =
        new ArrayList<>(
            List.of(
                findProgram(),
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=16",
                "-volume.minFreeSpace=0",
                "-filer",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.config=s3.json"));
    List<ServerSocket> sockets = new ArrayList<>();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      for (String option : List.of("port", "port.grpc")) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-" + service + "." + option + "=" + sockets.getLast().getLocalPort());
      }
    }
    endpoint = URI.create("http://127.0.0.1:" + sockets.getFirst().getLocalPort());
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    Path logPath = directory.resolve("server.log");
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logPath.toFile())
            .start();
    createBucket(logPath);
  }

  public String formatUri(String bucketAndPrefix) {
    return "s3://" + bucketAndPrefix + "?endpoint=" + endpoint;
  }

  S3ObjectStore openStore(String bucketAndPrefix, String secretKey) {
    return new S3ObjectStore(
        S3Location.parseUri(URI.create(formatUri(bucketAndPrefix))), createCredentials(secretKey));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void createBucket(Path logPath) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.US_EAST_1)
            .forcePathStyle(true)
            .credentialsProvider(createCredentials(SECRET_KEY))
            .build()) {
      while (true) {
        try {
          client.createBucket(request -> request.bucket(BUCKET));
          return;
        } catch (SdkException e) {
          if (!process.isAlive() || System.nanoTime() > deadlineNanos) {
            close();
            throw new IOException("the S3 server did not start:\n" + Files.readString(logPath), e);
          }
          Thread.sleep(100);
        }
      }
    }
  }

  private static StaticCredentialsProvider createCredentials(String secretKey) {
    return StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, secretKey));
  }

  private static String findProgram() {
    String cacheDirectory =
        System.getenv().getOrDefault("XDG_CACHE_HOME", System.getenv("HOME") + "/.cache");
    Path installed = Path.of(cacheDirectory, "rangelog/seaweedfs/bin/weed");
    return Files.isExecutable(installed) ? installed.toString() : "weed";
  }
}
