package io.rangelog.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file with one event per line: the type's name and its components, separated by tabs, then a
 * terminator that tells a complete line from one cut off by a kill. Thread-safe.
 */
public final class HistoryFile implements AutoCloseable {
  public static final String SENDER_PREFIX = "sender-";
  public static final String READER_PREFIX = "reader-";
  public static final String WORKER_PREFIX = "worker-";
  public static final String ACCESS_PREFIX = "access-";
  public static final String TAIL_READER = READER_PREFIX + "tail";
  public static final String READ_BACK = "read-back";
  public static final String ADMIN = "admin";

  private static final String HEADER = "rangelog-history 1";
  private static final String TERMINATOR = "\t;";
  private static final Map<String, Layout> LAYOUTS = new HashMap<>();

  static {
    for (Class<?> type : HistoryEvent.class.getPermittedSubclasses()) {
      LAYOUTS.put(type.getSimpleName(), new Layout(type));
    }
  }

  private final Writer writer;

  public HistoryFile(Path path) throws IOException {
    writer = Files.newBufferedWriter(path, UTF_8, CREATE_NEW);
    writer.write(HEADER + "\n");
  }

  public synchronized void append(HistoryEvent event) {
    String name = event.getClass().getSimpleName();
    StringBuilder line = new StringBuilder(96).append(name);
    try {
      for (RecordComponent component : getLayout(name).components) {
        Object value = component.getAccessor().invoke(event);
        line.append('\t')
            .append(value instanceof String s ? s.replace('\t', ' ').replace('\n', ' ') : value);
      }
      writer.append(line.append(TERMINATOR).append('\n'));
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot append " + event, e);
    }
  }

  /** Appends the failure of a call that ends now. */
  public void appendFailure(long invokedNanos, @Nullable String error) {
    append(new HistoryEvent.CallFailed(System.nanoTime(), invokedNanos, String.valueOf(error)));
  }

  /** Passes the appended events to the operating system, so that they survive a kill. */
  public synchronized void flush() {
    try {
      writer.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }

  public static void readEvents(Path path, Consumer<HistoryEvent> action) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(path, UTF_8)) {
      String header = reader.readLine();
      if (header != null && !header.equals(HEADER)) {
        throw new IOException(path + " starts with '" + header + "', expected '" + HEADER + "'");
      }
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.endsWith(TERMINATOR)) {
          action.accept(parseEvent(line));
        } else if (reader.readLine() != null) {
          throw new IOException(path + " has an incomplete line before its end: " + line);
        }
      }
    }
  }

  private static HistoryEvent parseEvent(String line) throws IOException {
    String[] fields = line.split("\t", -1);
    Layout layout = getLayout(fields[0]);
    Object[] values = new Object[layout.components.length];
    Arrays.setAll(values, i -> parseValue(layout.components[i].getType(), fields[i + 1]));
    try {
      return (HistoryEvent) layout.constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot parse event: " + line, e);
    }
  }

  private static Object parseValue(Class<?> type, String text) {
    if (type == long.class) {
      return Long.valueOf(text);
    } else if (type == int.class) {
      return Integer.valueOf(text);
    } else if (type == boolean.class) {
      return Boolean.valueOf(text);
    } else if (type == HistoryEvent.Outcome.class) {
      return HistoryEvent.Outcome.valueOf(text);
    }
    return type == HistoryEvent.Start.class ? HistoryEvent.Start.valueOf(text) : text;
  }

  private static Layout getLayout(String name) {
    return Objects.requireNonNull(LAYOUTS.get(name), () -> "unknown event type " + name);
  }

  private static final class Layout {
    final RecordComponent[] components;
    final Constructor<?> constructor;

    Layout(Class<?> type) {
      components = type.getRecordComponents();
      constructor = type.getConstructors()[0];
    }
  }
}
