package io.rangelog.protocol.version;

import com.google.protobuf.DescriptorProtos.FieldOptions;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ExtensionLite;
import com.google.protobuf.Message;
import io.rangelog.protocol.proto.Common;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the fields of a request that a broker of an older release would silently discard. They have
 * one of the field options of {@code common.proto}. The search uses reflection, so it is skipped
 * for the newest version.
 */
public final class RequestFeatures {
  /** {@code name} is a noun phrase, such as "a group's filter". {@code version} introduced it. */
  public record Feature(String name, FeatureVersion version) {}

  private RequestFeatures() {}

  /** Returns a feature of {@code request} that needs more than {@code clusterVersion}. */
  public static Optional<Feature> findFinalizedFeature(
      Message request, FeatureVersion clusterVersion) {
    return clusterVersion == FeatureVersion.NEWEST
        ? Optional.empty()
        : findFeature(request, Common.needsFinalization);
  }

  /** Returns a feature of {@code request} that a broker of {@code brokerRelease} lacks. */
  public static Optional<Feature> findNewFeature(Message request, FeatureVersion brokerRelease) {
    return brokerRelease == FeatureVersion.NEWEST
        ? Optional.empty()
        : findFeature(request, Common.needsFinalization)
            .or(() -> findFeature(request, Common.needsNewBroker));
  }

  private static Optional<Feature> findFeature(
      Object value, ExtensionLite<FieldOptions, String> option) {
    if (value instanceof List<?> elements) {
      return elements.stream()
          .flatMap(element -> findFeature(element, option).stream())
          .findFirst();
    }
    if (value instanceof Message message) {
      for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
        String name = field.getKey().getOptions().getExtension(option);
        Optional<Feature> feature =
            name.isEmpty()
                ? findFeature(field.getValue(), option)
                : Optional.of(new Feature(name, FeatureVersion.NEWEST));
        if (feature.isPresent()) {
          return feature;
        }
      }
    }
    return Optional.empty();
  }
}
