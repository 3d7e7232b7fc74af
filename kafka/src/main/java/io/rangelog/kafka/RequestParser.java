package io.rangelog.kafka;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Parses the requests of the supported API versions, in bounded time and memory. */
final class RequestParser {
  private static final int MAX_ARRAY_LENGTH = 8192;
  private static final int MAX_INTEGER_COUNT = 8 * MAX_ARRAY_LENGTH;

  // Each array element has at least one integer, and one with an error message has two.
  private static final int PARSED_BYTES_PER_INTEGER = 128;
  private static final int ANSWERED_BYTES_PER_INTEGER = 768;

  /** Covers the names and the response's objects of 4,096 topics. */
  private static final int ALL_TOPICS_BYTES = 2 << 20;

  /**
   * Later versions name topics by Kafka's IDs. Fetch and FindCoordinator are always refused, but
   * librdkafka derives its record format and its codecs from their versions.
   */
  private static final Map<ApiKeys, Integer> MAX_VERSIONS =
      new EnumMap<>(
          Map.ofEntries(
              Map.entry(ApiKeys.PRODUCE, 9),
              Map.entry(ApiKeys.FETCH, 10),
              Map.entry(ApiKeys.METADATA, 9),
              Map.entry(ApiKeys.FIND_COORDINATOR, 3),
              Map.entry(ApiKeys.SASL_HANDSHAKE, 1),
              Map.entry(ApiKeys.API_VERSIONS, 4),
              Map.entry(ApiKeys.CREATE_TOPICS, 4),
              Map.entry(ApiKeys.INIT_PRODUCER_ID, 4),
              Map.entry(ApiKeys.DESCRIBE_CONFIGS, 4),
              Map.entry(ApiKeys.SASL_AUTHENTICATE, 2),
              Map.entry(ApiKeys.CREATE_PARTITIONS, 3)));

  /**
   * @param body is null for an ApiVersions request of a later version
   * @param heapBytes an upper estimate of the parsed request and its response, except for the
   *     frame, the records and the encoded partitions of a Metadata response
   */
  record Request(RequestHeader header, @Nullable ApiMessage body, long heapBytes) {}

  private RequestParser() {}

  /** Bounds what {@link #parseRequest} allocates. */
  static int computeWorkspaceBytes(int frameBytes) {
    return 2 * frameBytes + Math.min(frameBytes, MAX_INTEGER_COUNT) * PARSED_BYTES_PER_INTEGER;
  }

  /** Throws {@link InvalidRequestException} for a malformed or unsupported request. */
  static Request parseRequest(ByteBuffer frame) {
    try {
      ApiKeys key = ApiKeys.forId(frame.getShort(0));
      short version = frame.getShort(Short.BYTES);
      BoundedReader reader = new BoundedReader(frame);
      short headerVersion = key.requestHeaderVersion(version);
      RequestHeader header =
          new RequestHeader(new RequestHeaderData(reader, headerVersion), headerVersion);
      if (version >= key.oldestVersion() && version <= MAX_VERSIONS.getOrDefault(key, -1)) {
        ApiMessage body = key.messageType.newRequest();
        body.read(reader, version);
        return new Request(header, body, estimateHeapBytes(reader, body, version));
      }
      if (key == ApiKeys.API_VERSIONS) {
        return new Request(header, null, estimateHeapBytes(reader, null, version));
      }
      throw new UnsupportedVersionException(
          "version " + version + " of " + key + " is not supported");
    } catch (RuntimeException e) {
      throw new InvalidRequestException("cannot parse the request: " + e, e);
    }
  }

  static ApiVersionsResponseData createVersionsResponse() {
    ApiVersionsResponseData response = new ApiVersionsResponseData();
    MAX_VERSIONS.forEach(
        (key, maxVersion) ->
            response
                .apiKeys()
                .add(
                    new ApiVersionsResponseData.ApiVersion()
                        .setApiKey(key.id)
                        // Older librdkafka compresses only if version 0 is listed. Kafka does the
                        // same.
                        .setMinVersion(key == ApiKeys.PRODUCE ? 0 : key.oldestVersion())
                        .setMaxVersion(maxVersion.shortValue())));
    return response;
  }

  private static long estimateHeapBytes(
      BoundedReader reader, @Nullable ApiMessage body, short version) {
    boolean listsAllTopics =
        body instanceof MetadataRequestData request
            && new MetadataRequest(request, version).isAllTopics();
    return reader.copiedBytes
        + (long) reader.integerCount * ANSWERED_BYTES_PER_INTEGER
        + (listsAllTopics ? ALL_TOPICS_BYTES : 0);
  }

  /**
   * An array element of one byte becomes an object, so the frame's size is not a sufficient bound.
   */
  private static final class BoundedReader extends ByteBufferAccessor {
    private int integerCount;
    private long copiedBytes;

    BoundedReader(ByteBuffer frame) {
      super(frame);
    }

    /** The message classes refuse an array that is longer than this. */
    @Override
    public int remaining() {
      return Math.min(super.remaining(), MAX_ARRAY_LENGTH);
    }

    @Override
    public short readShort() {
      countInteger();
      return super.readShort();
    }

    @Override
    public int readInt() {
      countInteger();
      return super.readInt();
    }

    @Override
    public int readUnsignedVarint() {
      countInteger();
      return super.readUnsignedVarint();
    }

    @Override
    public byte[] readArray(int sizeBytes) {
      byte[] bytes = super.readArray(sizeBytes);
      copiedBytes += sizeBytes;
      return bytes;
    }

    /** A response repeats the string, and encodes it into a copy first. */
    @Override
    public String readString(int sizeBytes) {
      String text = super.readString(sizeBytes);
      copiedBytes += 2L * Utils.utf8Length(text);
      return text;
    }

    private void countInteger() {
      if (++integerCount > MAX_INTEGER_COUNT) {
        throw new InvalidRequestException("it has over " + MAX_INTEGER_COUNT + " fields");
      }
    }
  }
}
