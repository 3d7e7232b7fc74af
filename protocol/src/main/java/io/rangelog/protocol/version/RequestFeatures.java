package io.rangelog.protocol.version;

import com.google.protobuf.DescriptorProtos.FieldOptions;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.rangelog.protocol.proto.Common;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Finds the fields of a request that a broker of the previous release would silently discard. They
 * have the option {@code needs_finalization} or {@code needs_new_broker}. The search uses
 * reflection, so callers skip it unless such a broker may be involved.
 */
public final class RequestFeatures {
  private RequestFeatures() {}

  /** Returns the name of a feature of {@code request} that must wait for the finalization. */
  public static Optional<String> findFinalizedFeature(Message request) {
    return findFeature(request, options -> options.getExtension(Common.needsFinalization));
  }

  /** Returns the name of a feature of {@code request} that the previous release lacks. */
  public static Optional<String> findNewFeature(Message request) {
    return findFinalizedFeature(request)
        .or(() -> findFeature(request, options -> options.getExtension(Common.needsNewBroker)));
  }

  private static Optional<String> findFeature(
      Object value, Function<FieldOptions, String> getName) {
    if (value instanceof List<?> elements) {
      return elements.stream()
          .flatMap(element -> findFeature(element, getName).stream())
          .findFirst();
    }
    if (value instanceof Message message) {
      for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
        String name = getName.apply(field.getKey().getOptions());
        Optional<String> feature =
            name.isEmpty() ? findFeature(field.getValue(), getName) : Optional.of(name);
        if (feature.isPresent()) {
          return feature;
        }
      }
    }
    return Optional.empty();
  }
}
