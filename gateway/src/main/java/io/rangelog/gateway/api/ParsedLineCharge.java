package io.rangelog.gateway.api;

import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.SmallRequestReserve;
import io.rangelog.runtime.SharedHeapBudget;

/** The heap of one request's parsed lines, which can be several times that of its body. */
final class ParsedLineCharge implements AutoCloseable {
  /** A {@link ProduceInput.Line} with its record and arrays, without their contents. */
  private static final int OBJECT_BYTES_PER_LINE = 128;

  private final SharedHeapBudget.Account account;
  private final SmallRequestReserve.Reservation reservation;
  private long chargedBytes;

  ParsedLineCharge(SharedHeapBudget.Account account, SmallRequestReserve reserve) {
    this.account = account;
    this.reservation = reserve.createReservation();
  }

  /** Throws OVERLOADED if the heap has no room for the lines of all requests. */
  void addLine(int lineBytes) {
    chargedBytes += lineBytes + OBJECT_BYTES_PER_LINE;
    account.addUsedBytes(lineBytes + OBJECT_BYTES_PER_LINE);
    long limitBytes = account.computeLimitBytes(Long.MAX_VALUE);
    if (account.getUsedBytes() > limitBytes && !reservation.tryResize(chargedBytes)) {
      throw HttpException.createOverloaded(
          "the heap has room for %d bytes of parsed lines, of which this request has taken %d"
              .formatted(limitBytes, chargedBytes));
    }
  }

  @Override
  public void close() {
    account.addUsedBytes(-chargedBytes);
    chargedBytes = 0;
    reservation.releaseBytes();
  }
}
