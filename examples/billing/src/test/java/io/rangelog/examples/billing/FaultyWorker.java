package io.rangelog.examples.billing;

import com.zaxxer.hikari.HikariDataSource;
import io.rangelog.examples.testing.ExampleProcess;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import javax.sql.DataSource;

/**
 * A {@link BillingWorker} that signals its own process at an exact point of one batch's
 * transaction. A signal from outside would rarely arrive there.
 */
final class FaultyWorker {
  static final String FAULT_LINE = "fault";
  static final String RECOVERY_LINE = "recovered";
  private static final int FAULTY_TRANSACTION_NUMBER = 20;

  enum Fault {
    /** The client has already checked its session, so only the database can refuse the batch. */
    STOP_BEFORE_TRANSACTION,
    /** The transaction holds the locks of its checkpoint and of its accounts. */
    STOP_BEFORE_COMMIT,
    KILL_BEFORE_COMMIT,
    /** The database has the batch, and the cluster's cursor is behind. */
    KILL_AFTER_COMMIT;

    String getSignalName() {
      return name().substring(0, name().indexOf('_'));
    }
  }

  private final Fault fault;
  private final DataSource pool;
  private int transactionCount;
  private boolean isFaultInjected;

  private FaultyWorker(Fault fault, DataSource pool) {
    this.fault = fault;
    this.pool = pool;
  }

  public static void main(String[] arguments) throws Exception {
    try (HikariDataSource pool = BillingWorker.createPool(arguments[1])) {
      FaultyWorker worker = new FaultyWorker(Fault.valueOf(arguments[2]), pool);
      BillingWorker.runWorker(
          arguments[0], createProxy(DataSource.class, (_, _) -> worker.getConnection()));
    }
  }

  private Connection getConnection() throws Exception {
    boolean isBatch =
        StackWalker.getInstance()
            .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("commit")));
    if (isBatch && isFaultInjected) {
      System.out.println(RECOVERY_LINE);
    }
    if (!isBatch || isFaultInjected || ++transactionCount < FAULTY_TRANSACTION_NUMBER) {
      return pool.getConnection();
    }
    injectFault(Fault.STOP_BEFORE_TRANSACTION);
    Connection connection = pool.getConnection();
    return createProxy(
        Connection.class,
        (method, arguments) -> {
          if (!method.getName().equals("commit")) {
            return method.invoke(connection, arguments);
          }
          injectFault(Fault.STOP_BEFORE_COMMIT);
          injectFault(Fault.KILL_BEFORE_COMMIT);
          connection.commit();
          injectFault(Fault.KILL_AFTER_COMMIT);
          return null;
        });
  }

  private void injectFault(Fault point) throws Exception {
    if (point == fault) {
      isFaultInjected = true;
      System.out.println(FAULT_LINE);
      ExampleProcess.sendSignal(ProcessHandle.current().pid(), fault.getSignalName());
    }
  }

  private interface CallHandler {
    Object handleCall(Method method, Object[] arguments) throws Exception;
  }

  private static <T> T createProxy(Class<T> type, CallHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            FaultyWorker.class.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return handler.handleCall(method, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
