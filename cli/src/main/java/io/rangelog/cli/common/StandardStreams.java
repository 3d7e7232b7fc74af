package io.rangelog.cli.common;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The streams of one command.
 *
 * @param output unbuffered; unlike {@link System#out}, it throws when a write fails
 */
public record StandardStreams(InputStream input, OutputStream output, PrintStream error) {
  private static final Path STDOUT_PATH = Path.of("/dev/stdout");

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
    if (output instanceof FileOutputStream file && Files.isRegularFile(STDOUT_PATH)) {
      file.getFD().sync();
    }
  }

  /**
   * Ends the line that a failed or killed run has left incomplete in the output file. A file that
   * this process cannot read gets a line feed in any case, which at worst adds a blank line.
   */
  public void terminatePartialLine() throws IOException {
    if (output instanceof FileOutputStream
        && Files.isRegularFile(STDOUT_PATH)
        && Files.size(STDOUT_PATH) > 0
        && (!Files.isReadable(STDOUT_PATH) || readLastOutputByte() != '\n')) {
      output.write('\n');
    }
  }

  private static byte readLastOutputByte() throws IOException {
    try (FileChannel file = FileChannel.open(STDOUT_PATH)) {
      ByteBuffer lastByte = ByteBuffer.allocate(1);
      file.read(lastByte, Math.max(0, file.size() - 1));
      return lastByte.get(0);
    }
  }
}
