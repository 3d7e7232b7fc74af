package io.rangelog.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.file.StateDirectory.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateDirectoryTest {
  @ParameterizedTest
  @CsvSource({
    "overlay, ext4, true",
    "tmpfs, xfs, true",
    "tmpfs, overlay, true",
    "overlay, overlay, false",
    "overlay, tmpfs, false",
    "ext4, xfs, false"
  })
  void stateMustLastAsLongAsTheData(String stateType, String dataType, boolean isRefused) {
    Location state = new Location(Path.of("/state"), stateType);
    Location data = new Location(Path.of("/data"), dataType);

    assertThat(StateDirectory.findRefusal(state, data).isPresent()).isEqualTo(isRefused);
  }

  @Test
  void stateInsideTheDataDirectoryIsRefused(@TempDir Path directory) throws IOException {
    Path data = Files.createDirectory(directory.resolve("rangelog"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), data);

    assertThat(StateDirectory.findRefusal(link.resolve("absent/state"), data).orElseThrow())
        .contains("inside data-dir", "XDG_STATE_HOME");
    assertThat(StateDirectory.findRefusal(directory, data)).isPresent();
    assertThat(StateDirectory.findRefusal(directory.resolve("rangelog-machine"), data)).isEmpty();
  }
}
