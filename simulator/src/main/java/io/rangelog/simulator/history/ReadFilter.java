package io.rangelog.simulator.history;

import io.rangelog.client.HeaderFilter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A filter on the headers of {@link SentRecord#attachHeaders}. Its expected result is computed from
 * the record's ID, without the code under test.
 */
public enum ReadFilter {
  ALL(_ -> true),
  ONE_VALUE(id -> id % 20 == 1, "a=1"),
  VALUES_AND_PREFIX(id -> id % 20 == 1 || id % 20 == 3 || id % 20 >= 9, "a=3,9,1*"),
  TWO_CONDITIONS(id -> id % 20 < 4 && id % 3 == 0, "a=0,1,2,3", "b=0"),
  NO_MATCH(_ -> false, "c=*");

  @SuppressWarnings("ImmutableEnumChecker")
  private final IntPredicate matchesId;

  @SuppressWarnings("ImmutableEnumChecker")
  private final HeaderFilter headerFilter;

  ReadFilter(IntPredicate matchesId, String... conditions) {
    this.matchesId = matchesId;
    this.headerFilter = HeaderFilter.parseConditions(List.of(conditions));
  }

  public static ReadFilter fromConditions(List<String> conditions) {
    HeaderFilter filter = HeaderFilter.parseConditions(conditions);
    return Arrays.stream(values())
        .filter(each -> each.headerFilter.equals(filter))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no ReadFilter equals " + filter));
  }

  public HeaderFilter toHeaderFilter() {
    return headerFilter;
  }

  public boolean matchesRecord(SentRecord record) {
    return this == ALL || (record.hasHeaders() && matchesId.test(record.getId()));
  }
}
