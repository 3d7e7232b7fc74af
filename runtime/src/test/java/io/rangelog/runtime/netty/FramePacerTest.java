package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FramePacerTest {
  @Test
  void clientsTakeTurnsAndAReleasedWaitIsNeverGranted() {
    FramePacer pacer = new FramePacer(1, () -> 100, () -> 0);
    List<FramePacer.Permit> granted = new ArrayList<>();
    List<FramePacer.Permit> permits = new ArrayList<>();
    for (String clientName : List.of("a", "a", "a", "a", "b")) {
      permits.add(pacer.new Permit(clientName, 1, false, granted::add));
      assertThat(permits.get(permits.size() - 1).tryAcquire()).isEqualTo(permits.size() == 1);
    }

    for (int index : new int[] {2, 0, 0, 1, 4}) {
      permits.get(index).release();
    }

    assertThat(granted).containsExactly(permits.get(1), permits.get(4), permits.get(3));
  }

  @Test
  void slowFramesReserveAtMostWhatTheirClientLeavesFree() {
    FramePacer pacer = new FramePacer(1, () -> 4, () -> 0);
    List<FramePacer.Permit> granted = new ArrayList<>();
    List<FramePacer.Permit> permits = new ArrayList<>();
    List<Boolean> results = new ArrayList<>();
    for (String clientName : List.of("a", "a", "a", "b", "c", "d")) {
      FramePacer.Permit permit = pacer.new Permit(clientName, 1, false, granted::add);
      permits.add(permit);
      results.add(permit.tryAcquire());
      permit.endTurn();
    }
    assertThat(results).containsExactly(true, true, false, true, true, false);
    assertThat(granted).isEmpty();

    permits.get(0).release();

    assertThat(granted).containsExactly(permits.get(5));
  }

  @Test
  void priorityFramesBypassSlowFramesUpToThePoolLimitWithoutStarvingThem() {
    FramePacer pacer = new FramePacer(1, () -> 2, () -> 2);
    List<FramePacer.Permit> granted = new ArrayList<>();
    List<FramePacer.Permit> permits = new ArrayList<>();
    List<Boolean> results = new ArrayList<>();
    for (boolean hasPriority : List.of(false, false, false, true, true, true)) {
      FramePacer.Permit permit = pacer.new Permit("a", 1, hasPriority, granted::add);
      permits.add(permit);
      results.add(permit.tryAcquire());
      permit.endTurn();
    }
    assertThat(results).containsExactly(true, false, false, true, false, false);

    permits.get(3).release();
    permits.get(4).endTurn();
    permits.get(0).release();

    assertThat(granted).containsExactly(permits.get(4), permits.get(1));
  }
}
