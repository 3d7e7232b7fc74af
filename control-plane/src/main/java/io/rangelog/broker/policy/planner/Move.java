package io.rangelog.broker.policy.planner;

import io.rangelog.broker.policy.Handoff;
import io.rangelog.protocol.proto.Placement.Reason;

/** Gives {@code slice} of a topic to {@code target}. */
public record Move(long topicId, Slice slice, Handoff.Target target, Reason reason) {}
