package io.rangelog.client.group;

import io.rangelog.client.GroupConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * A new worker, and its membership at the join. It is no part of the public API.
 *
 * @param stepCount returns the present size of the worker's cursor; thread-safe
 * @param hasLease returns whether the coordinator has recently answered the worker; thread-safe
 */
public record JoinedWorker(
    GroupConsumer consumer,
    GroupMembership membership,
    IntSupplier stepCount,
    BooleanSupplier hasLease) {}
