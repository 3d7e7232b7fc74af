package io.rangelog.simulator.scenario;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Random draws that scenarios, workloads and faults share. */
public final class Draws {
  private Draws() {}

  public static boolean drawChance(RandomGenerator random, double probability) {
    return random.nextDouble() < probability;
  }

  /** Draws from {@code min} through {@code max}, with equal weight for each order of magnitude. */
  public static long drawLogUniform(RandomGenerator random, long min, long max) {
    // StrictMath gives the same result on every JVM, which replay needs.
    double factor = StrictMath.pow((max + 1.0) / min, random.nextDouble());
    return Math.clamp((long) (min * factor), min, max);
  }

  public static int drawCount(RandomGenerator random, int min, int max) {
    return (int) drawLogUniform(random, min, max);
  }

  /** Draws a log-uniform duration and returns it in nanoseconds. */
  public static long drawNanos(RandomGenerator random, long minMillis, long maxMillis) {
    return drawLogUniform(
        random, TimeUnit.MILLISECONDS.toNanos(minMillis), TimeUnit.MILLISECONDS.toNanos(maxMillis));
  }

  public static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a non-empty subset, in the order of {@code elements}. */
  public static <T> List<T> drawSubset(RandomGenerator random, List<T> elements) {
    int requiredIndex = random.nextInt(elements.size());
    double probability = random.nextDouble();
    return IntStream.range(0, elements.size())
        .filter(index -> index == requiredIndex || drawChance(random, probability))
        .mapToObj(elements::get)
        .toList();
  }
}
