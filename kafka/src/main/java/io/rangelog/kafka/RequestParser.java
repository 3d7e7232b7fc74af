package io.rangelog.kafka;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** Parses the requests of the supported API versions, in bounded time and memory. */
final class RequestParser {
  private static final int MAX_ARRAY_LENGTH = 8192;
  private static final int MAX_INTEGER_COUNT = 8 * MAX_ARRAY_LENGTH;

  /**
   * Later versions name topics by Kafka's IDs. Fetch and FindCoordinator are always refused, but
   * librdkafka derives its record format and its codecs from their versions.
   */
  private static final Map<ApiKeys, Integer> MAX_VERSIONS =
      new EnumMap<>(
          Map.of(
              ApiKeys.PRODUCE, 9,
              ApiKeys.FETCH, 10,
              ApiKeys.METADATA, 9,
              ApiKeys.FIND_COORDINATOR, 3,
              ApiKeys.SASL_HANDSHAKE, 1,
              ApiKeys.API_VERSIONS, 4,
              ApiKeys.CREATE_TOPICS, 4,
              ApiKeys.INIT_PRODUCER_ID, 4,
              ApiKeys.DESCRIBE_CONFIGS, 4,
              ApiKeys.SASL_AUTHENTICATE, 2));

  /** {@code body} is null for an ApiVersions request of a later version. */
  record Request(RequestHeader header, @Nullable ApiMessage body) {}

  private RequestParser() {}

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
        return new Request(header, body);
      }
      if (key == ApiKeys.API_VERSIONS) {
        return new Request(header, null);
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

  /**
   * An array element of one byte becomes an object, so the frame's size is not a sufficient bound.
   */
  private static final class BoundedReader extends ByteBufferAccessor {
    private int integerCount;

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

    private void countInteger() {
      if (++integerCount > MAX_INTEGER_COUNT) {
        throw new InvalidRequestException("it has over " + MAX_INTEGER_COUNT + " fields");
      }
    }
  }
}
