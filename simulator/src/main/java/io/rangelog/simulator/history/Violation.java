package io.rangelog.simulator.history;

/** A broken {@link Property}. It is an error, so that no handler in the product catches it. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  private final Property property;

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would need another dependency.
  public Violation(Property property, String format, Object... arguments) {
    super(property + " (" + property.getDescription() + "): " + String.format(format, arguments));
    this.property = property;
  }

  public Property getProperty() {
    return property;
  }
}
