package io.rangelog.cli.common;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The streams of one command.
 *
 * @param output unbuffered; unlike {@link System#out}, it throws when a write fails
 */
public record StandardStreams(InputStream input, OutputStream output, PrintStream error) {
  public static StandardStreams openProcessStreams() {
    return new StandardStreams(
        new FileInputStream(FileDescriptor.in),
        new FileOutputStream(FileDescriptor.out),
        System.err);
  }

  public void printLine(String line) throws IOException {
    output.write((line + "\n").getBytes(StandardCharsets.UTF_8));
  }

  public PrintStream createOutputPrinter() {
    return new PrintStream(output, true, StandardCharsets.UTF_8);
  }

  /** Makes the output durable if it is redirected to a file. */
  public void syncOutput() throws IOException {
    if (output instanceof FileOutputStream file && Files.isRegularFile(Path.of("/dev/stdout"))) {
      file.getFD().sync();
    }
  }
}
