package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.StreamCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CopyListTest extends DataPlaneFixture {
  private static final long FLOOR_ID = 1500;
  private static final long FIRST_FORGOTTEN_ID = 10;
  private static final long OPEN_ID = 3;

  @Test
  void pagesListEachSelectedCopyOnce() {
    for (long streamId = 1; streamId < FLOOR_ID + 5; streamId++) {
      StreamCommand.Builder fence =
          createCommand(streamId).setFence(StreamCommand.Fence.getDefaultInstance());
      fence.getStreamBuilder().setTopicId(TOPIC_ID).getTopicBuilder().setName("t".repeat(200));
      a.sendCommand(fence);
    }
    List<Long> streamIds = new ArrayList<>();

    CopyList page;
    do {
      page = requestPage(streamIds.isEmpty() ? 0 : streamIds.getLast());
      page.getCopiesList().forEach(copy -> streamIds.add(copy.getStream().getStreamId()));
    } while (!page.getIsLast());

    assertThat(a.copyLists).hasSizeGreaterThan(1);
    assertThat(streamIds)
        .isEqualTo(
            LongStream.concat(
                    LongStream.of(OPEN_ID), LongStream.range(FIRST_FORGOTTEN_ID, FLOOR_ID))
                .boxed()
                .toList());
  }

  @Test
  void tombstonesOutlastARestartAndExcludeRedundantCopies() {
    StreamCommand.Delete.Builder delete = StreamCommand.Delete.newBuilder();
    a.sendCommand(createCommand(20).setDelete(delete).setDeletedTopicId(TOPIC_ID));
    a.sendCommand(createCommand(21).setDelete(delete.setReplicaListVersion(1)));
    requestPage(0);

    a.restart();

    CopyList page = requestPage(0);
    assertThat(page.getDeletedStreamIdsList()).containsExactly(20L);
    assertThat(page.getDeletedTopicIdsList()).containsExactly(TOPIC_ID);
  }

  @Test
  void blocksThatWereCopiedToAnEmptyDiskDoNotCountAsReplicated() {
    a.losePower();
    TestStream stream = openStream(ALL, b, c, a);
    TestClient.createProducer(this, b).sendAndWait(LOWER_KEY, 0);
    long position = stream.fence(b);
    stream.fence(c);
    a.start();
    stream.copy(a, position);

    CopyList.Copy copy = requestPage(0, stream.streamId).getCopies(0);

    assertThat(copy.getLastPosition()).isEqualTo(position);
    assertThat(copy.getReplicatedPosition()).isZero();
  }

  @Test
  void copiedBlocksDoNotCountAsReplicatedAfterARestart() {
    a.losePower();
    TestStream stream = openStream(ALL, b, c, a);
    TestClient.createProducer(this, b).sendAndWait(LOWER_KEY, 0);
    long position = stream.fence(b);
    stream.fence(c);
    a.start();
    stream.copy(a, position);

    a.restart();

    assertThat(requestPage(0, stream.streamId).getCopies(0).getReplicatedPosition()).isZero();
  }

  private CopyList requestPage(long afterStreamId) {
    return requestPage(afterStreamId, OPEN_ID);
  }

  private CopyList requestPage(long afterStreamId, long openStreamId) {
    int pageCount = a.copyLists.size();
    a.sendCommand(
        createCommand(FLOOR_ID)
            .setListCopies(
                StreamCommand.ListCopies.newBuilder()
                    .setAfterStreamId(afterStreamId)
                    .setFirstForgottenStreamId(FIRST_FORGOTTEN_ID)
                    .addOpenStreamIds(openStreamId)));
    waitUntil(() -> a.copyLists.size() > pageCount);
    return a.copyLists.getLast();
  }

  private static StreamCommand.Builder createCommand(long streamId) {
    StreamCommand.Builder command = StreamCommand.newBuilder();
    command.getStreamBuilder().setStreamId(streamId);
    return command;
  }
}
