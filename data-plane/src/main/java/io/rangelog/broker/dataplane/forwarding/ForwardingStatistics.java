package io.rangelog.broker.dataplane.forwarding;

/**
 * One broker's work as a forwarder.
 *
 * @param forwardedFrameCount frames copied between clients and other brokers, in both directions,
 *     since the start of the process
 * @param forwardedBytes the payload bytes of those frames
 * @param clientLinkCount open links from clients, including standby links
 * @param channelCount open channels on those links
 */
public record ForwardingStatistics(
    long forwardedFrameCount, long forwardedBytes, int clientLinkCount, int channelCount) {}
