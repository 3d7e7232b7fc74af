package io.rangelog.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LineReaderTest {
  @Test
  void skipsByteOrderMarksAndBlankLines() throws IOException {
    byte[] input = "\ufeffa\n\r\n \t\n\ufeff\nb".getBytes(UTF_8);
    assertThat(readLines(new ByteArrayInputStream(input), 100)).containsExactly("1:a", "5:b");
  }

  @Test
  void matchesTheModelForAnyChunkingAndLimit() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int maxLineBytes = 1 + random.nextInt(1 << random.nextInt(19));
      List<String> lines = new ArrayList<>();
      List<String> expected = new ArrayList<>();
      for (int lineNumber = 1; lineNumber <= 20; lineNumber++) {
        int length =
            random.nextBoolean()
                ? maxLineBytes - 1 + random.nextInt(3)
                : random.nextInt(3 * maxLineBytes);
        String line = Character.toString('a' + lineNumber).repeat(length);
        lines.add(line);
        if (length > 0) {
          expected.add(lineNumber + ":" + (length > maxLineBytes ? "oversized" : line));
        }
      }
      byte[] bytes = (String.join("\n", lines) + (seed % 2 == 0 ? "\n" : "")).getBytes(UTF_8);
      InputStream input =
          new ByteArrayInputStream(bytes) {
            @Override
            public synchronized int read(byte[] target, int offset, int length) {
              return super.read(target, offset, 1 + random.nextInt(length));
            }
          };
      assertThat(readLines(input, maxLineBytes).equals(expected)).as("seed %d", seed).isTrue();
    }
  }

  @Test
  void returnsALineWithoutReadingFurther() throws IOException {
    InputStream input =
        new ByteArrayInputStream("a\n".getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] target, int offset, int length) {
            assertThat(available()).as("a read that would block").isPositive();
            return super.read(target, offset, length);
          }
        };
    assertThat(new LineReader(input, 100).readLine()).isTrue();
  }

  private static List<String> readLines(InputStream input, int maxLineBytes) throws IOException {
    LineReader reader = new LineReader(input, maxLineBytes);
    List<String> lines = new ArrayList<>();
    while (reader.readLine()) {
      String text = new String(reader.getArray(), reader.getOffset(), reader.getLength(), UTF_8);
      lines.add(reader.getLineNumber() + ":" + (reader.isOversized() ? "oversized" : text));
    }
    return lines;
  }
}
