package io.rangelog.broker.security;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import java.util.function.UnaryOperator;

/** The rights of a produce connection whose token has a {@link ProducerNamespace}. */
record NamespacedAccess(TopicAccess rights, UnaryOperator<ProducerId> idMapper)
    implements TopicAccess {
  @Override
  public boolean allowsFrame(FrameType type, long topicId) {
    return rights.allowsFrame(type, topicId);
  }

  @Override
  public long getOwnerId() {
    return rights.getOwnerId();
  }

  /** An automatic ID has 80 random bits that no other client learns, so it needs no namespace. */
  @Override
  public ProducerSummary applyNamespace(ProducerSummary section) {
    ProducerId id = section.producerId();
    return id.isAutomatic() ? section : section.withProducerId(idMapper.apply(id));
  }
}
