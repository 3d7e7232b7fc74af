package io.rangelog.protocol;

/** The type byte of a frame. The codes are part of the wire format. */
public enum FrameType {
  HELLO(1),
  HELLO_RESPONSE(2),
  /**
   * To a direct producer whose requests the broker reads, the varint count of received records, and
   * that of the reads that completed no frame. To a consumer, the count of its SUBSCRIBE and CREDIT
   * frames.
   */
  HEARTBEAT(3),
  CONTROL_REQUEST(10),
  CONTROL_RESPONSE(11),
  /**
   * Only within a batch, from a forwarder to a client that has set {@code uses_grid}: a new channel
   * would take a better path. It has no payload and no number. From wire version 6.
   */
  CHANNEL_REOPEN(19),
  /** See {@link ProduceRequest}. */
  PRODUCE(20),
  /** See {@link ProduceOutcome}. */
  PRODUCE_ACKNOWLEDGEMENT(21),
  PRODUCE_REJECTION(22),
  BARRIER_REQUEST(23),
  BARRIER_RESPONSE(24),
  /** See {@link ChannelBatch}. The only frame on a forwarding link. */
  CHANNEL_BATCH(25),
  /** Only within a batch. The leader accepts the channel with a first CREDIT. */
  CHANNEL_OPEN(26),
  /** Only within a batch. The payload is a Failure. */
  CHANNEL_CLOSE(27),
  /** A producer's BarrierRequest. Its responses have the intervals that commit, and no position. */
  LEADER_PROBE(28),
  /** Since wire version 6. */
  ROUTE_HINT(29),
  SUBSCRIBE(30),
  CREDIT(31),
  /** See {@link Delivery}. */
  DELIVERY(32),
  REDIRECT(33),
  /** See {@link CompressedDelivery}. */
  COMPRESSED_DELIVERY(34),
  /** The 8-byte ID of the session that the sender's following frames belong to. */
  SESSION_SELECT(35),
  /** Empty payload. A client ends the selected session of a consume connection. */
  SESSION_CLOSE(36),
  /** See {@link DeliveryBatch}. From wire version 6. */
  DELIVERY_BATCH(37),
  /** From wire version 6. A consumer sends it empty, and the broker answers a DeliveryStatus. */
  DELIVERY_STATUS(38),
  PEER_CONTROL(40),
  STREAM_START(50),
  /** One {@link Block}. */
  STREAM_APPEND(51),
  /** See {@link StreamPositions}. */
  STREAM_COMMIT(52),
  /** See {@link StreamPositions}. */
  STREAM_ACKNOWLEDGEMENT(53),
  STREAM_NOTICE(54),
  TRANSFER_REQUEST(60),
  TRANSFER_RESPONSE(61),

  /** From wire version 6. */
  LOOKUP_REQUEST(70),
  LOOKUP_RESPONSE(71);

  private static final FrameType[] BY_CODE = new FrameType[256];

  static {
    for (FrameType type : values()) {
      BY_CODE[type.code] = type;
    }
  }

  private final int code;

  FrameType(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  public static FrameType fromCode(byte code) {
    FrameType type = BY_CODE[code & 0xff];
    if (type == null) {
      throw new MalformedDataException("unknown frame type " + (code & 0xff));
    }
    return type;
  }
}
