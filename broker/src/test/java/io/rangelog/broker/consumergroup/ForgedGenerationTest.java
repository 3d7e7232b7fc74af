package io.rangelog.broker.consumergroup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ForgedGenerationTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/invented-generation-defeats-fencing.md",
      withExceptions = AssertionError.class)
  void restoredCounterPassesAGenerationThatFollowedAForgedOne() {
    GenerationCounter original = new GenerationCounter(GroupSnapshot.getDefaultInstance());
    GenerationCounter restored = new GenerationCounter(GroupSnapshot.getDefaultInstance());
    original.skipTo(Long.MAX_VALUE);
    long earlierGeneration = original.createGeneration();

    restored.skipTo(earlierGeneration);

    assertThat(restored.createGeneration()).isGreaterThan(earlierGeneration);
  }
}
