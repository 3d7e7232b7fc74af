package io.rangelog.cli.integration;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.cli.CommandResult;
import io.rangelog.localcluster.LocalCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RecreatedTokensIT {
  @RegisterExtension private final TestCluster cluster = new TestCluster();
  @TempDir private Path directory;

  @AfterEach
  void killCluster() throws IOException {
    cluster.killBrokers();
  }

  @Test
  void brokerStartsOnlyWithTheNamespacesThatItsDataHas() throws Exception {
    cluster.startCluster(directory, 1, "--secure", "--set=warm-up=0s");
    cluster.killBrokers();
    Path tokensFile = new LocalCredentials(directory).getTokensFile();
    Path original = Files.move(tokensFile, directory.resolve("original-tokens"));
    CommandResult.runCommand(
            "", List.of("token", "create", "admin", "--produce=*", "--tokens-file=" + tokensFile))
        .requireSuccess();

    assertThatThrownBy(() -> cluster.startMissingBrokers(1))
        .hasMessageContaining("the namespace of token 'admin' must stay");

    Files.move(original, tokensFile, StandardCopyOption.REPLACE_EXISTING);
    cluster.startMissingBrokers(1);
  }
}
