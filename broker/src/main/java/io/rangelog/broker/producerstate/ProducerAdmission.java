package io.rangelog.broker.producerstate;

import io.rangelog.protocol.MalformedDataException;
import java.util.Arrays;

/**
 * The unknown producer IDs for which a broker has room. It is the payload of a follower's
 * heartbeat, because a follower cannot refuse what its leaders have admitted.
 */
public enum ProducerAdmission {
  ALL(0),
  /** Producers that report acknowledged sequences, so that another broker has their ID already. */
  ESTABLISHED(1),
  NONE(2);

  private final byte code;

  ProducerAdmission(int code) {
    this.code = (byte) code;
  }

  public static ProducerAdmission decode(byte[] payload) {
    for (ProducerAdmission admission : values()) {
      if (Arrays.equals(admission.encode(), payload)) {
        return admission;
      }
    }
    throw new MalformedDataException("invalid heartbeat payload of " + payload.length + " bytes");
  }

  /** The usual case is an empty payload. */
  public byte[] encode() {
    return this == ALL ? new byte[0] : new byte[] {code};
  }

  public boolean admitsProducer(boolean established) {
    return this == ALL || (this == ESTABLISHED && established);
  }
}
