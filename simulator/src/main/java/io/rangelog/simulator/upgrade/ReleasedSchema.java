package io.rangelog.simulator.upgrade;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The messages of the previous release, as {@code bin/record-schema-fixture} has recorded them. */
final class ReleasedSchema {
  private static final Map<String, Descriptor> TYPES_BY_NAME = readTypes();

  private static final Map<String, Integer> MAX_FORMAT_VERSIONS =
      Map.of(
          "Command",
          5,
          "Snapshot",
          5,
          "StoredRecord",
          3,
          "ProducerStatePage",
          4,
          "LocalMembership",
          3);

  private ReleasedSchema() {}

  /**
   * Lists the parts of a message that the previous release would discard or refuse. An unknown
   * field has the form {@code TYPE.NUMBER}.
   */
  static Set<String> listUnknownParts(String typeName, ByteString bytes) {
    Set<String> parts = new TreeSet<>();
    try {
      addUnknownParts(
          DynamicMessage.parseFrom(
              Objects.requireNonNull(TYPES_BY_NAME.get(typeName), typeName), bytes),
          parts);
    } catch (InvalidProtocolBufferException e) {
      parts.add(typeName + ": " + e.getMessage());
    }
    return parts;
  }

  private static void addUnknownParts(Message message, Set<String> parts) {
    String typeName = message.getDescriptorForType().getFullName();
    message
        .getUnknownFields()
        .asMap()
        .keySet()
        .forEach(number -> parts.add(typeName + "." + number));
    for (Map.Entry<FieldDescriptor, Object> entry : message.getAllFields().entrySet()) {
      for (Object value :
          entry.getValue() instanceof List<?> values ? values : List.of(entry.getValue())) {
        if (value instanceof Message nested) {
          addUnknownParts(nested, parts);
        } else if (isUnknownValue(entry.getKey(), value)) {
          parts.add(entry.getKey().getFullName() + "=" + value);
        }
      }
    }
  }

  private static boolean isUnknownValue(FieldDescriptor field, Object value) {
    if (value instanceof EnumValueDescriptor constant) {
      return constant.getType().findValueByNumber(constant.getNumber()) == null;
    }
    return field.getName().equals("format_version")
        && (Integer) value
            > MAX_FORMAT_VERSIONS.getOrDefault(field.getContainingType().getName(), 1);
  }

  private static Map<String, Descriptor> readTypes() {
    try (InputStream input = ReleasedSchema.class.getResourceAsStream("released-schema.binpb")) {
      List<FileDescriptor> files = new ArrayList<>();
      for (FileDescriptorProto file : FileDescriptorSet.parseFrom(input).getFileList()) {
        files.add(FileDescriptor.buildFrom(file, files.toArray(FileDescriptor[]::new)));
      }
      return files.stream()
          .flatMap(file -> file.getMessageTypes().stream())
          .collect(Collectors.toMap(Descriptor::getFullName, type -> type));
    } catch (IOException | DescriptorValidationException e) {
      throw new IllegalStateException("cannot read released-schema.binpb", e);
    }
  }
}
