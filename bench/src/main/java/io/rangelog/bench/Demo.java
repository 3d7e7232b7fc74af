package io.rangelog.bench;

import java.io.IOException;
import java.io.PrintStream;

/** The entry point of {@code rangelog demo}. */
public final class Demo {
  private Demo() {}

  /** Runs the bundled demo scenario and returns true if no promise was broken. */
  public static boolean runDemo(PrintStream out, PrintStream progress)
      throws IOException, InterruptedException {
    progress.println("The load generator is not implemented yet.");
    return false;
  }
}
