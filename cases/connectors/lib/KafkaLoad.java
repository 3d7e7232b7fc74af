import java.io.PrintStream;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: BOOTSTRAP TOPIC SECONDS RECORDS_PER_SECOND [SETTING=VALUE ...]. Sends the values 0, 1,
 * 2 and so on to 50 keys in turn, and prints "VALUE OUTCOME" for each.
 */
public final class KafkaLoad {
  public static void main(String[] arguments) {
    Properties settings = new Properties();
    settings.put("bootstrap.servers", arguments[0]);
    for (int index = 4; index < arguments.length; index++) {
      String[] parts = arguments[index].split("=", 2);
      settings.put(parts[0], parts[1]);
    }
    PrintStream output = System.out;
    long intervalNanos = 1_000_000_000L / Long.parseLong(arguments[3]);
    long startNanos = System.nanoTime();
    long recordCount = Long.parseLong(arguments[2]) * Long.parseLong(arguments[3]);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (long index = 0; index < recordCount; index++) {
        LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
        String value = Long.toString(index);
        producer.send(
            new ProducerRecord<>(arguments[1], "parcel-" + index % 50, value),
            (metadata, error) ->
                output.println(
                    value
                        + " "
                        + (error == null ? "acknowledged" : error.getClass().getSimpleName())));
      }
    }
  }
}
