package io.rangelog.client.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.consume.MovableConsumer;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.Timeline;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SliceReaderTest {
  private static final GroupId GROUP = new GroupId("topic", 1, "group");

  private final List<IntervalMap<Long>> startLines = new ArrayList<>();

  @Test
  void consumerThatTheBrokersRefuseIsReplacedAtItsCursor() {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, 10L);
    SliceReader reader =
        new SliceReader(this::createRefusedConsumer, /* usesStore= */ false, new AnnouncedKeys());
    reader.setAssignment(
        new Assignment(
            1,
            1,
            positionMap,
            IntervalSet.EMPTY,
            new IntervalMap<>(),
            null,
            0,
            List.of(),
            List.of(),
            Timeline.INITIAL));

    assertThat(reader.readBatch(1, new IntervalMap<>()).isEmpty()).isTrue();

    assertThat(startLines).containsExactly(positionMap, positionMap);
  }

  private MovableConsumer createRefusedConsumer(IntervalMap<Long> positionMap, Timeline timeline) {
    startLines.add(positionMap);
    return (MovableConsumer)
        Proxy.newProxyInstance(
            MovableConsumer.class.getClassLoader(),
            new Class<?>[] {MovableConsumer.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getCursor" -> GROUP.toCursor(positionMap, Timeline.INITIAL);
                  case "close", "setSkips" -> null;
                  case "hasUnappliedMove" -> false;
                  default -> throw new RangelogException(ErrorCode.RESOURCE_EXHAUSTED, "no socket");
                });
  }
}
