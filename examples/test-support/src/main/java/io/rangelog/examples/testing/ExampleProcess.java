package io.rangelog.examples.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A JVM on the test's class path, whose stdout and stderr go to files. */
public record ExampleProcess(Process process, Path outputFile, Path errorFile) {
  static ExampleProcess startProcess(Path directory, Class<?> mainClass, String... arguments)
      throws IOException {
    Path processDirectory = Files.createTempDirectory(directory, mainClass.getSimpleName());
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            ExampleFixture.FAST_START_OPTION,
            "-XX:+UseSerialGC",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            // A killed process does not delete the native libraries that it has extracted.
            "-Djava.io.tmpdir=" + processDirectory,
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName()));
    command.addAll(List.of(arguments));
    Path outputFile = processDirectory.resolve("stdout");
    Path errorFile = processDirectory.resolve("stderr");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    return new ExampleProcess(builder.start(), outputFile, errorFile);
  }

  /** Sends a signal that the JDK cannot, such as STOP or CONT. */
  public static void sendSignal(long pid, String signalName)
      throws IOException, InterruptedException {
    String command = "kill -s " + signalName + " " + pid;
    int exitCode = new ProcessBuilder("sh", "-c", command).start().waitFor();
    if (exitCode != 0) {
      throw new IOException("'" + command + "' exited with code " + exitCode);
    }
  }

  public List<String> readOutputLines() throws IOException {
    return Files.readAllLines(outputFile);
  }

  public String readErrorOutput() throws IOException {
    return Files.readString(errorFile);
  }

  /** Sends SIGKILL, and returns when the process has ended. */
  public void killProcess() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }
}
