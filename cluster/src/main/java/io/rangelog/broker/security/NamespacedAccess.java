package io.rangelog.broker.security;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProducerId;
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
  public ProducerId applyNamespace(ProducerId producerId) {
    return producerId.isAutomatic() ? producerId : idMapper.apply(producerId);
  }
}
