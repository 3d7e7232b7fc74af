package io.rangelog.protocol.version;

import com.google.protobuf.DescriptorProtos.FieldOptions;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ExtensionLite;
import com.google.protobuf.Message;
import io.rangelog.protocol.proto.Common;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the fields of a request that a broker of an older release would silently discard. They have
 * one of the field options of {@code common.proto}. The search uses reflection, so it is skipped
 * for the newest version.
 */
public final class RequestFeatures {
  /** {@code name} is a noun phrase, such as "a group's filter". {@code version} introduced it. */
  public record Feature(String name, FeatureVersion version) {}

  private record Option(ExtensionLite<FieldOptions, String> extension, FeatureVersion version) {}

  private static final List<Option> FINALIZATION_OPTIONS =
      List.of(
          new Option(Common.needsFinalization, FeatureVersion.V0_4),
          new Option(Common.needsFinalizationV03, FeatureVersion.V0_3));

  private static final List<Option> BROKER_OPTIONS =
      List.of(
          new Option(Common.needsNewBroker, FeatureVersion.V0_4),
          new Option(Common.needsBrokerV03, FeatureVersion.V0_3));

  private RequestFeatures() {}

  /** Returns a feature of {@code request} that needs more than {@code clusterVersion}. */
  public static Optional<Feature> findFinalizedFeature(
      Message request, FeatureVersion clusterVersion) {
    return findMissingFeature(request, FINALIZATION_OPTIONS.stream(), clusterVersion);
  }

  /** Returns a feature of {@code request} that a broker of {@code brokerRelease} lacks. */
  public static Optional<Feature> findNewFeature(Message request, FeatureVersion brokerRelease) {
    return findMissingFeature(
        request,
        Stream.concat(FINALIZATION_OPTIONS.stream(), BROKER_OPTIONS.stream()),
        brokerRelease);
  }

  private static Optional<Feature> findMissingFeature(
      Message request, Stream<Option> options, FeatureVersion availableVersion) {
    return options
        .filter(option -> !availableVersion.isAtLeast(option.version()))
        .flatMap(option -> findFeature(request, option).stream())
        .findFirst();
  }

  private static Optional<Feature> findFeature(Object value, Option option) {
    if (value instanceof List<?> elements) {
      return elements.stream()
          .flatMap(element -> findFeature(element, option).stream())
          .findFirst();
    }
    if (value instanceof Message message) {
      for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
        String name = field.getKey().getOptions().getExtension(option.extension());
        Optional<Feature> feature =
            name.isEmpty()
                ? findFeature(field.getValue(), option)
                : Optional.of(new Feature(name, option.version()));
        if (feature.isPresent()) {
          return feature;
        }
      }
    }
    return Optional.empty();
  }
}
