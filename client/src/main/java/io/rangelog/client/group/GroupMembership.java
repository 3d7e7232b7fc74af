package io.rangelog.client.group;

/**
 * What a worker must pass on to join its group again through another client. It is no part of the
 * public API.
 *
 * @param instanceId separates the group from others of its name; 0 before feature version 0.4
 * @param maxSeenGeneration all later generations exceed it
 */
public record GroupMembership(long topicId, long instanceId, long maxSeenGeneration) {}
