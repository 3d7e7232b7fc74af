package io.rangelog.protocol;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.proto.Filter;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects records by their headers. A record matches if it meets every condition, and it meets a
 * condition if any of its headers of that name has one of the values or prefixes. Names and values
 * are compared byte for byte, and text is UTF-8.
 *
 * <p>Immutable. Two filters are equal if they differ only in order, in repetitions, or in values
 * that a prefix of the same condition covers. Methods that create a filter throw {@link
 * IllegalArgumentException} for an empty name or value, and for a filter beyond the limits.
 */
public final class HeaderFilter {
  public static final int MAX_CONDITION_COUNT = 16;

  /** Bounds the names and values of a filter, each with about 2 bytes of overhead. */
  public static final int MAX_ENCODED_BYTES = 4 << 10;

  /** The filter without conditions. */
  public static final HeaderFilter MATCH_ALL = new HeaderFilter(List.of());

  private final HeaderCondition[] conditions;
  private final Filter proto;
  private final ByteString encoded;

  private HeaderFilter(List<Filter.Condition> requested) {
    if (requested.size() > MAX_CONDITION_COUNT) {
      throw new IllegalArgumentException(
          "filter has %d conditions; the limit is %d"
              .formatted(requested.size(), MAX_CONDITION_COUNT));
    }
    int sizeBytes = Filter.newBuilder().addAllConditions(requested).build().getSerializedSize();
    if (sizeBytes > MAX_ENCODED_BYTES) {
      throw new IllegalArgumentException(
          "filter has %d bytes; the limit is %d".formatted(sizeBytes, MAX_ENCODED_BYTES));
    }
    TreeMap<ByteString, HeaderCondition> sorted =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (Filter.Condition each : requested) {
      HeaderCondition condition = new HeaderCondition(each);
      sorted.put(condition.toProto().toByteString(), condition);
    }
    conditions = sorted.values().toArray(HeaderCondition[]::new);
    proto =
        Filter.newBuilder()
            .addAllConditions(sorted.values().stream().map(HeaderCondition::toProto).toList())
            .build();
    encoded = proto.toByteString();
  }

  /** Returns a filter for the records with a header {@code name} that equals any of the values. */
  public static HeaderFilter matchValues(String name, String... values) {
    List<ByteString> encoded = Arrays.stream(values).map(FilterText::encodeValue).toList();
    return new HeaderFilter(
        List.of(Filter.Condition.newBuilder().setName(name).addAllValues(encoded).build()));
  }

  /** Returns a filter for the records with a header {@code name} that starts with the prefix. */
  public static HeaderFilter matchPrefix(String name, String prefix) {
    ByteString encoded = FilterText.encodeValue(prefix);
    return new HeaderFilter(
        List.of(Filter.Condition.newBuilder().setName(name).addPrefixes(encoded).build()));
  }

  /**
   * Parses one condition, {@code NAME=VALUE[,VALUE...]}. {@code VALUE*} is a prefix. A backslash
   * escapes any of {@code \ = , *}, and {@code \xHH} is one byte of a binary value.
   */
  public static HeaderFilter parse(String condition) {
    return parseConditions(List.of(condition));
  }

  /** Parses conditions that must all be met, each as in {@link #parse}. */
  public static HeaderFilter parseConditions(List<String> conditions) {
    return new HeaderFilter(conditions.stream().map(FilterText::parseCondition).toList());
  }

  /** Throws {@link MalformedDataException} for an invalid filter. */
  public static HeaderFilter fromProto(Filter filter) {
    try {
      return filter.getConditionsCount() == 0
          ? MATCH_ALL
          : new HeaderFilter(filter.getConditionsList());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()), e);
    }
  }

  public Filter toProto() {
    return proto;
  }

  /** Returns a filter for the records that match both this filter and {@code other}. */
  public HeaderFilter and(HeaderFilter other) {
    return new HeaderFilter(
        Stream.of(proto, other.proto).flatMap(each -> each.getConditionsList().stream()).toList());
  }

  /** Returns whether the filter has no condition. */
  public boolean matchesAll() {
    return conditions.length == 0;
  }

  /** Returns the canonical encoding, which is far smaller than the filter. */
  public ByteString getEncoded() {
    return encoded;
  }

  List<HeaderCondition> getConditions() {
    return Arrays.asList(conditions);
  }

  public boolean matchesRecord(RecordView record) {
    return matchesHeaders(record.getArray(), record.getHeadersOffset(), record.getHeadersLength());
  }

  /**
   * Tests headers in the format of {@link HeaderCodec}, without allocation. Brokers store headers
   * unchecked, so a malformed header is no error: it and those after it meet no condition.
   */
  public boolean matchesHeaders(byte[] array, int offset, int length) {
    int unmetMask = (1 << conditions.length) - 1;
    int limit = offset + length;
    int index = HeaderCodec.findFirstHeader(array, offset, limit);
    while (unmetMask != 0) {
      int nameEnd = HeaderCodec.findFieldEnd(array, index, limit);
      int valueEnd = nameEnd < 0 ? -1 : HeaderCodec.findFieldEnd(array, nameEnd, limit);
      if (valueEnd < 0) {
        return false;
      }
      int nameStart = HeaderCodec.findFieldStart(array, index);
      int valueStart = HeaderCodec.findFieldStart(array, nameEnd);
      for (int i = 0; i < conditions.length; i++) {
        if (conditions[i].matchesName(array, nameStart, nameEnd)
            && conditions[i].matchesValue(array, valueStart, valueEnd)) {
          unmetMask &= ~(1 << i);
        }
      }
      index = valueEnd;
    }
    return true;
  }

  /** Returns the conditions as {@link #parseConditions} takes them. */
  public List<String> formatConditions() {
    return proto.getConditionsList().stream().map(FilterText::formatCondition).toList();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HeaderFilter filter && encoded.equals(filter.encoded);
  }

  @Override
  public int hashCode() {
    return encoded.hashCode();
  }

  @Override
  public String toString() {
    return matchesAll() ? "none" : String.join(" and ", formatConditions());
  }
}
