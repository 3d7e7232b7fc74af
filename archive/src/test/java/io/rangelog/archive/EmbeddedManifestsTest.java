package io.rangelog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EmbeddedManifestsTest {
  private static final String KEY = "manifest";

  /** A mutation of the Parquet parts leaves the copy intact. */
  @Test
  void randomMutationGivesTheSameManifestOrIsMalformed() {
    ParquetBuilder file = new ParquetBuilder();
    file.addBytes(
        EmbeddedManifests.encodeSection(
            ArchiveManifest.newBuilder().setKey(KEY).setStreamId(7).build()));
    byte[] object = file.finishFile();
    ArchiveManifest expected = EmbeddedManifests.decodeObject(KEY, object);
    assertThat(expected.getStreamId()).isEqualTo(7);
    SplittableRandom random = new SplittableRandom(1);

    for (int count = 0; count < 20_000; count++) {
      byte[] mutated =
          Arrays.copyOf(
              object, random.nextBoolean() ? object.length : random.nextInt(1, 2 * object.length));
      mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();

      assertThat(tryDecodeObject(mutated)).isIn(Optional.empty(), Optional.of(expected));
    }
  }

  private static Optional<ArchiveManifest> tryDecodeObject(byte[] object) {
    try {
      return Optional.of(EmbeddedManifests.decodeObject(KEY, object));
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }
}
