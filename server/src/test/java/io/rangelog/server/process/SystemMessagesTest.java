package io.rangelog.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SystemMessagesTest {
  private static final String ENOSPC_TEXT = "No space left on device";

  /** Prints the failure of a write to a full device. */
  static final class FullDeviceWriter {
    private FullDeviceWriter() {}

    public static void main(String[] arguments) {
      if (Boolean.parseBoolean(arguments[0])) {
        SystemMessages.disableTranslation();
      }
      try {
        Files.write(Path.of("/dev/full"), new byte[1]);
      } catch (IOException e) {
        System.out.println(e.getMessage());
      }
    }
  }

  @Test
  void fullDiskIsReportedInEnglishUnderAGermanLocale() throws Exception {
    assumeThat(runWriter(/* disablesTranslation= */ false))
        .as("the C library has German messages")
        .doesNotContain(ENOSPC_TEXT);

    assertThat(runWriter(/* disablesTranslation= */ true)).contains(ENOSPC_TEXT);
  }

  private static String runWriter(boolean disablesTranslation) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            FullDeviceWriter.class.getName(),
            String.valueOf(disablesTranslation));
    builder.environment().put("LC_ALL", "C.UTF-8");
    builder.environment().put("LANGUAGE", "de");
    return new String(
        builder.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
  }
}
