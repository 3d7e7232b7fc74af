package io.rangelog.consensus.swim;

import com.google.protobuf.ByteString;

/**
 * What is known about one member.
 *
 * @param payload the latest known, or empty if none is. Just after the member has restarted, a
 *     payload of its previous process can briefly replace one of the new process
 */
public record SwimMember(int brokerId, MemberState state, ByteString payload) {}
