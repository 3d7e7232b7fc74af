package io.rangelog.broker.consumergroup;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.broker.consumergroup.proto.GroupCommand;
import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import io.rangelog.protocol.Messages;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Copies a shard's groups to a restore point, and from one. */
record GroupBackup(ShardContext<?> context, GroupTable table, UnaryOperator<byte[]> wrapCommand) {
  ByteString exportGroups() {
    GroupSnapshot.Builder snapshot =
        GroupSnapshot.newBuilder().setLastGeneration(table.getGenerations().getLastGeneration());
    table.getGroups().forEach(group -> snapshot.addGroups(group.toBackup()));
    return snapshot.build().toByteString();
  }

  void importGroups(ByteString groups, Runnable onApplied) {
    GroupSnapshot source = Messages.parse(GroupSnapshot.parser(), groups.toByteArray());
    source
        .getGroupsList()
        .forEach(group -> proposeImport(GroupSnapshot.newBuilder().addGroups(group), () -> {}));
    proposeImport(
        GroupSnapshot.newBuilder()
            .setLastGeneration(
                GenerationCounter.computeSuccessor(
                    source.getLastGeneration(), getWallClockMillis())),
        onApplied);
  }

  private void proposeImport(GroupSnapshot.Builder groups, Runnable onApplied) {
    GroupCommand command =
        GroupCommand.newBuilder()
            .setWallClockMillis(getWallClockMillis())
            .addChanges(GroupChange.newBuilder().setImportGroups(groups))
            .build();
    context.propose(wrapCommand.apply(command.toByteArray()), _ -> onApplied.run());
  }

  private long getWallClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(context.getLoop().getWallClockNanos());
  }
}
