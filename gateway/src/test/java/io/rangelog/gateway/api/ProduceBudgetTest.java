package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.gateway.GatewayLimits;
import io.rangelog.runtime.ProduceBudget;
import io.rangelog.runtime.SharedHeapBudget;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProduceBudgetTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final ApiLimits LIMITS =
      new GatewayLimits(768 * MEBIBYTE, 20_000, new SharedHeapBudget()).createApiLimits();

  private final SharedHeapBudget heapBudget = new SharedHeapBudget();
  private final ProduceBudget budget = new ProduceBudget(LIMITS.maxProduceBytes(), heapBudget);

  @ParameterizedTest
  @CsvSource({"3, 12288", "8, 2048", "20, 512", "100, 16"})
  void stalledOwnersLeaveRoomForAnother(int ownerCount, long expectedKibibytes) {
    for (int owner = 0; owner < ownerCount; owner++) {
      reserveAll(owner, 64 * MEBIBYTE);
    }
    assertThat(tryReserve("invoices", expectedKibibytes << 10)).isTrue();
    assertThat(heapBudget.getChargedBytes()).isLessThan(LIMITS.maxProduceBytes());
  }

  @Test
  void tenantWithManyStalledOwnersLeavesRoomForAnother() {
    for (int topic = 0; topic < 200; topic++) {
      for (long sizeBytes = MEBIBYTE; sizeBytes >= 4096; sizeBytes /= 2) {
        while (tryReserve(topic, "bulk", sizeBytes)) {}
      }
    }
    assertThat(tryReserve("invoices", 30 * MEBIBYTE)).isTrue();
  }

  @Test
  void stalledOwnerLeavesRoomForAnotherOfItsTenant() {
    while (tryReserve("scans", "depot", MEBIBYTE)) {}
    assertThat(tryReserve("invoices", "depot", 30 * MEBIBYTE)).isTrue();
  }

  /** The client sheds the records of unavailable keys only once its own buffer is full. */
  @Test
  void singleOwnerCanFillItsSendBufferWithTheShortestRecords() {
    assertThat(reserveAll("scans", 4096)).isGreaterThan(3 * LIMITS.getSendBufferBytes());
  }

  @Test
  void ownerContinuesWhenItsRecordsAreAcknowledged() {
    try (ProduceBudget.Reservation first = budget.reserveBytes("scans", 120 * MEBIBYTE)) {
      assertThat(tryReserve("scans", MEBIBYTE)).isFalse();
      first.shrinkTo(MEBIBYTE);
      budget.reserveBytes("scans", 120 * MEBIBYTE).close();
    }
    assertThat(heapBudget.getChargedBytes()).isZero();
  }

  @Test
  void requestAboveTheFreeHeapIsRefused() {
    heapBudget.setMeasurement(512 * MEBIBYTE, 400 * MEBIBYTE);
    assertThat(tryReserve("scans", 57 * MEBIBYTE)).isFalse();
    assertThat(heapBudget.getChargedBytes()).isZero();
    assertThat(tryReserve("scans", 56 * MEBIBYTE)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1", "80"})
  void stalledOwnerAndOtherBuffersLeaveRoomInASmallHeap(long requestMebibytes) {
    fillSmallHeap(requestMebibytes * MEBIBYTE);
    assertThat(tryReserve("invoices", 4 * MEBIBYTE)).isTrue();
  }

  /** A body of 2 MiB in lines of 200 bytes reserves almost 8 MiB. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/outage-fills-shared-heap.md",
      withExceptions = AssertionError.class)
  void bodyOfTwoMebibytesIsAdmittedBesideAStalledOwnerInASmallHeap() {
    fillSmallHeap(15 * MEBIBYTE);
    assertThat(tryReserve("invoices", 8 * MEBIBYTE)).isTrue();
  }

  private void fillSmallHeap(long stalledRequestBytes) {
    heapBudget.setMeasurement(256 * MEBIBYTE, 96 * MEBIBYTE);
    reserveAll("scans", stalledRequestBytes);
    heapBudget.createAccount(1).setUsedBytes(75 * MEBIBYTE);
  }

  /** Sends the largest requests that are admitted until none is, and returns their bytes. */
  private long reserveAll(Object owner, long maxRequestBytes) {
    long reservedBytes = 0;
    for (long sizeBytes = maxRequestBytes; sizeBytes >= 4096; sizeBytes /= 2) {
      while (tryReserve(owner, sizeBytes)) {
        reservedBytes += sizeBytes;
      }
    }
    return reservedBytes;
  }

  private boolean tryReserve(Object owner, long sizeBytes) {
    return tryReserve(owner, /* tenant= */ owner, sizeBytes);
  }

  private boolean tryReserve(Object owner, Object tenant, long sizeBytes) {
    try {
      budget.reserveBytes(owner, tenant, sizeBytes);
      return true;
    } catch (ProduceBudget.ExhaustedException e) {
      assertThat(e).hasMessageContaining("may now hold");
      return false;
    }
  }
}
