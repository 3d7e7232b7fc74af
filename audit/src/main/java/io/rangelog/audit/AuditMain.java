package io.rangelog.audit;

import io.rangelog.audit.check.HistoryChecker;
import io.rangelog.audit.workload.AuditWorkload;
import io.rangelog.audit.workload.ClientLauncher;
import io.rangelog.audit.workload.Cluster;
import io.rangelog.audit.workload.GroupWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The entry point of {@code bin/audit}. */
public final class AuditMain {
  private static final String USAGE =
      """
      Usage: audit record DIRECTORY BOOTSTRAP TOPIC RECORDS_PER_SECOND SECONDS
             audit read-back DIRECTORY BOOTSTRAP TOPIC
             audit check DIRECTORY
      AUDIT_HTTP_URLS=URL,... adds HTTP clients. AUDIT_SECURITY_DIRECTORY adds TLS and tokens.""";

  private AuditMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    // A history with a dead thread would look complete to the checker.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          System.err.println("Thread " + thread.getName() + " failed");
          failure.printStackTrace(System.err);
          Runtime.getRuntime().halt(70);
        });
    String command = arguments.length == 0 ? "" : arguments[0];
    if (command.equals("record") && arguments.length == 6) {
      new AuditWorkload(createLauncher(arguments))
          .record(Integer.parseInt(arguments[4]), Duration.ofSeconds(Long.parseLong(arguments[5])));
    } else if (command.equals("read-back") && arguments.length == 4) {
      new AuditWorkload(createLauncher(arguments)).readBack();
    } else if (command.equals(AuditWorkload.OUTBOX_COMMAND) && arguments.length == 6) {
      new AuditWorkload(createLauncher(arguments))
          .runOutboxProcess(Long.parseLong(arguments[4]), Long.parseLong(arguments[5]));
    } else if (command.equals(GroupWorkload.WORKER_COMMAND) && arguments.length == 5) {
      new GroupWorkload(createLauncher(arguments)).runWorkerProcess(Long.parseLong(arguments[4]));
    } else if (command.equals("check") && arguments.length == 2) {
      System.exit(HistoryChecker.checkHistory(Path.of(arguments[1]), System.out).isEmpty() ? 0 : 1);
    } else {
      System.err.println(USAGE);
      System.exit(2);
    }
  }

  private static ClientLauncher createLauncher(String[] arguments) {
    String httpUrls = System.getenv().getOrDefault("AUDIT_HTTP_URLS", "");
    String securityDirectory = System.getenv().getOrDefault("AUDIT_SECURITY_DIRECTORY", "");
    Cluster cluster =
        new Cluster(
            arguments[2],
            httpUrls.isEmpty() ? List.of() : List.of(httpUrls.split(",")),
            securityDirectory.isEmpty() ? null : Path.of(securityDirectory));
    return new ClientLauncher(
        Path.of(arguments[1]), cluster, arguments[3], AuditMain.class.getName());
  }
}
