package io.rangelog.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.broker.SettingsReference.Setting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With {@code -Drangelog.updateSettings=true}, this test first regenerates the page. */
class SettingsReferenceTest {
  private static final Path PAGE = Path.of("../docs/reference/settings.md");

  @Test
  void everyOptionDescribesItsMeaningAndDefault() {
    assertDocumented(SettingsReference.listOptions(), "a description with \"(default: ...)\"");
  }

  @Test
  void everyTuningValueHasJavadoc() throws Exception {
    assertDocumented(SettingsReference.listTuningValues(), "an @param tag on their record");
  }

  @Test
  void pageMatchesTheCode() throws Exception {
    String expected = SettingsReference.generatePage();
    if (Boolean.getBoolean("rangelog.updateSettings")) {
      Files.writeString(PAGE, expected);
    }
    assertThat(PAGE)
        .as(
            "regenerate the page with: mvn -DskipLint -pl cli -am test -Dtest=SettingsReferenceTest"
                + " -Dsurefire.failIfNoSpecifiedTests=false -Drangelog.updateSettings=true")
        .hasContent(expected);
  }

  private static void assertDocumented(List<Setting> settings, String requirement) {
    assertThat(settings).isNotEmpty();
    assertThat(settings)
        .as("settings that need %s", requirement)
        .noneMatch(setting -> setting.meaning().isBlank() || setting.defaultValue().isBlank());
  }
}
