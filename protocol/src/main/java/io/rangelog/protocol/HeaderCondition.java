package io.rangelog.protocol;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.proto.Filter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** One condition of a {@link HeaderFilter}, in canonical form. Immutable. */
final class HeaderCondition {
  private final Filter.Condition proto;
  private final byte[] name;

  /** The values and prefixes, in ascending order. None starts with another that is a prefix. */
  private final byte[][] patterns;

  private final boolean[] isPrefix;

  HeaderCondition(Filter.Condition condition) {
    name = Utf8Names.encodeName("filter header name", condition.getName());
    if (name.length == 0) {
      throw new IllegalArgumentException("filter has an empty header name");
    }
    TreeMap<ByteString, Boolean> sorted =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    condition.getValuesList().forEach(value -> sorted.put(value, false));
    condition.getPrefixesList().forEach(prefix -> sorted.put(prefix, true));
    // An unset variable would otherwise make a consumer skip every record.
    if (sorted.isEmpty() || condition.getValuesList().contains(ByteString.EMPTY)) {
      throw new IllegalArgumentException(
          "filter on header '%s' has an empty value".formatted(condition.getName()));
    }
    Filter.Condition.Builder canonical = Filter.Condition.newBuilder().setName(condition.getName());
    byte[][] keptPatterns = new byte[sorted.size()][];
    isPrefix = new boolean[sorted.size()];
    int patternCount = 0;
    ByteString lastPrefix = null;
    for (Map.Entry<ByteString, Boolean> entry : sorted.entrySet()) {
      if (lastPrefix != null && entry.getKey().startsWith(lastPrefix)) {
        continue;
      }
      if (entry.getValue()) {
        lastPrefix = entry.getKey();
        canonical.addPrefixes(lastPrefix);
      } else {
        canonical.addValues(entry.getKey());
      }
      isPrefix[patternCount] = entry.getValue();
      keptPatterns[patternCount++] = entry.getKey().toByteArray();
    }
    patterns = Arrays.copyOf(keptPatterns, patternCount);
    proto = canonical.build();
  }

  Filter.Condition toProto() {
    return proto;
  }

  void addMatches(HeaderValueIndex index, BitSet matches) {
    for (int i = 0; i < patterns.length; i++) {
      index.addMatches(patterns[i], isPrefix[i], matches);
    }
  }

  boolean matchesName(byte[] array, int start, int end) {
    return Arrays.equals(name, 0, name.length, array, start, end);
  }

  boolean matchesValue(byte[] array, int start, int end) {
    int low = 0;
    int high = patterns.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      byte[] pattern = patterns[middle];
      int length = isPrefix[middle] ? Math.min(end - start, pattern.length) : end - start;
      int order = Arrays.compareUnsigned(pattern, 0, pattern.length, array, start, start + length);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return false;
  }
}
