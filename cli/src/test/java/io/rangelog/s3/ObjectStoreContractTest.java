package io.rangelog.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.runtime.MissingObjectException;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.file.DirectoryObjectStore;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectStoreContractTest {
  private static final byte[] CONTENT = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};

  @TempDir static Path directory;
  private static S3Server server;

  @BeforeAll
  static void startServer() throws Exception {
    server = new S3Server(Files.createDirectory(directory.resolve("s3")));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  static List<ObjectStore> createStores() throws IOException {
    Path root = Files.createTempDirectory(directory, "store");
    return List.of(
        new DirectoryObjectStore(root),
        new SimulatedObjectStore(new Scheduler(1), new SplittableRandom(1)),
        server.openStore(S3Server.BUCKET + "/" + root.getFileName(), S3Server.SECRET_KEY));
  }

  @ParameterizedTest
  @MethodSource("createStores")
  void returnsLargeObjectAfterRepeatedPut(ObjectStore store) throws IOException {
    byte[] content = new byte[20 << 20];
    new SplittableRandom(1).nextBytes(content);
    store.putObject("a/b/large", content);
    store.putObject("a/b/large", content);

    assertThat(Arrays.mismatch(store.getObject("a/b/large"), content)).isEqualTo(-1);
    assertThat(store.getRange("a/b/large", 9_000_001, 70_000))
        .isEqualTo(Arrays.copyOfRange(content, 9_000_001, 9_070_001));
  }

  @ParameterizedTest
  @MethodSource("createStores")
  void truncatesRangeAtEndOfObject(ObjectStore store) throws IOException {
    store.putObject("object", CONTENT);

    assertThat(store.getRange("object", 0, 1)).containsExactly(0);
    assertThat(store.getRange("object", 8, 5)).containsExactly(8, 9);
    assertThat(store.getRange("object", 10, 5)).isEmpty();
    assertThat(store.getRange("object", 100, 5)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("createStores")
  void reportsDeletedObjectAsMissing(ObjectStore store) throws IOException {
    store.putObject("a/deleted", CONTENT);
    store.putObject("a/retained", CONTENT);
    store.deleteObject("a/deleted");
    store.deleteObject("a/deleted");
    store.deleteObject("b/unknown");

    assertThatThrownBy(() -> store.getObject("a/deleted"))
        .isInstanceOf(MissingObjectException.class);
    assertThatThrownBy(() -> store.getRange("b/unknown", 0, 1))
        .isInstanceOf(MissingObjectException.class);
    assertThat(store.listKeys("a/")).containsExactly("a/retained");
  }

  /** S3 returns at most 1,000 keys per response. */
  @ParameterizedTest
  @MethodSource("createStores")
  void listsAllKeysBelowPrefix(ObjectStore store) throws IOException {
    List<String> keys = IntStream.range(0, 1010).mapToObj(i -> "a/" + i % 2 + "/" + i).toList();
    for (String key : keys) {
      store.putObject(key, CONTENT);
    }
    store.putObject("ab/other", CONTENT);

    assertThat(store.listKeys("a/")).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(store.listKeys("unknown/")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("createStores")
  void prefixMayEndWithinAName(ObjectStore store) throws IOException {
    for (String key : List.of("p/01-a", "p/01-b/object", "p/02-a", "p/other/01-a")) {
      store.putObject(key, CONTENT);
    }

    assertThat(store.listKeys("p/01-")).containsExactlyInAnyOrder("p/01-a", "p/01-b/object");
    assertThat(store.listKeys("p/03-")).isEmpty();
    assertThat(store.listKeys("unknown/01-")).isEmpty();
  }

  @Test
  void missingBucketOrDirectoryIsNotAMissingObject() {
    for (ObjectStore store :
        List.of(
            server.openStore("absent", S3Server.SECRET_KEY),
            new DirectoryObjectStore(directory.resolve("absent")))) {
      assertThatThrownBy(() -> store.listKeys("a/"))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageEndingWith("absent does not exist");
      assertThatThrownBy(() -> store.getObject("a/b"))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageEndingWith("absent does not exist");
    }
  }

  @Test
  void wrongCredentialsGiveErrorWithoutSecret() {
    ObjectStore store = server.openStore(S3Server.BUCKET, "wrong-secret-key");

    assertThatThrownBy(() -> store.putObject("object", CONTENT))
        .hasMessage(
            "S3 bucket archive answered HTTP 403 SignatureDoesNotMatch; check the credentials and their permissions")
        .hasNoCause();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://key:hunter2@bucket/prefix",
        "s3://bucket?secret=hunter2",
        "s3://bucket?endpoint=http://key:hunter2@127.0.0.1",
        "s3:hunter2"
      })
  void refusesInvalidUriWithoutQuotingIt(String uri) {
    assertThatThrownBy(() -> S3Location.parseUri(URI.create(uri)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void directoryStoreKeepsALinkToOtherObjects() throws IOException {
    Path root = Files.createTempDirectory(directory, "store");
    Files.createSymbolicLink(root.resolve("a"), Files.createTempDirectory(directory, "volume"));
    ObjectStore store = new DirectoryObjectStore(root);
    store.putObject("a/b/deleted", CONTENT);
    store.putObject("a/c/retained", CONTENT);

    store.deleteObject("a/b/deleted");

    assertThat(store.getObject("a/c/retained")).isEqualTo(CONTENT);
  }

  @Test
  void directoryStoreRefusesKeyOutsideItsRoot() throws IOException {
    ObjectStore store = new DirectoryObjectStore(Files.createTempDirectory(directory, "store"));

    assertThatThrownBy(() -> store.putObject("../outside", CONTENT))
        .hasMessageContaining("outside of");
  }
}
