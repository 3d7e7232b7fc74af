import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.List;

/**
 * The manual's worker, which copies each value to the topic that the record's key names. It prints
 * the result of each commit. With the role "halt", it halts after its first commit of records.
 * Arguments: ROLE BOOTSTRAP TOKEN_NAME GROUP TOPIC...
 */
public final class CopyWorker {
  public static void main(String[] arguments) throws Exception {
    String token = Files.readString(Path.of(arguments[2] + ".token")).strip();
    RangelogClient client =
        RangelogClient.connect(
            ClientConfig.createBuilder(arguments[1])
                .setSecurity(ClientSecurity.createTls(Path.of("ca.pem")).withToken(token))
                .build());
    List<String> topics = List.of(arguments).subList(4, arguments.length);
    try (GroupConsumer worker =
        client.joinGroup(topics, arguments[3], GroupOptions.createDefault())) {
      while (true) {
        GroupBatch batch = worker.poll(Duration.ofSeconds(1));
        copyBatch(worker, batch);
        if (arguments[0].equals("halt") && !batch.isEmpty()) {
          Runtime.getRuntime().halt(0);
        }
      }
    } catch (RangelogException e) {
      System.out.println("exit " + e.getCode() + " " + e.getMessage());
    }
    System.exit(0);
  }

  private static void copyBatch(GroupConsumer worker, GroupBatch batch) throws Exception {
    Outputs outputs = Outputs.create();
    StringBuilder values = new StringBuilder();
    for (ConsumerRecord record : batch) {
      outputs.add(new String(record.getKey(), UTF_8), record.getKey(), record.getValue());
      values.append(' ').append(new String(record.getValue(), UTF_8));
    }
    Object result;
    try {
      result = worker.commit(batch, outputs);
    } catch (RangelogException e) {
      System.err.println(e);
      result = e.getCode();
      Thread.sleep(1000);
    }
    if (!batch.isEmpty()) {
      System.out.println("commit " + result + values);
    }
  }
}
