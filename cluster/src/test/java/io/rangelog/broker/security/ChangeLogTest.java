package io.rangelog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  @Test
  void restoreIsLoggedWithoutItsUri() {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    request.getRestoreFromArchiveBuilder().setUri("s3://key:SECRET@backup/prefix");

    assertThat(describeChange(request))
        .contains("'ops'", "restore_from_archive")
        .doesNotContain("SECRET");
  }

  @Test
  void skipIsLoggedWithoutItsKey() {
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicName("parcels");
    request.getGroupRequestBuilder().getSkipBuilder().setKey(ByteString.copyFromUtf8("SECRET"));

    assertThat(describeChange(request)).contains("parcels", "skip").doesNotContain("SECRET");
  }

  private static String describeChange(ControlRequest.Builder request) {
    return ChangeLog.describeChange(
            new Grant("ops", Map.of(), true), request.build(), ControlResponse.getDefaultInstance())
        .orElseThrow();
  }
}
