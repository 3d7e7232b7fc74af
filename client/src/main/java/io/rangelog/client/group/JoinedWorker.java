package io.rangelog.client.group;

import io.rangelog.client.GroupConsumer;

/** A new worker, and its membership at the join. It is no part of the public API. */
public record JoinedWorker(GroupConsumer consumer, GroupMembership membership) {}
