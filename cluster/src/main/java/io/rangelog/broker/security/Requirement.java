package io.rangelog.broker.security;

import java.util.List;

/** What a control request demands of a token. */
sealed interface Requirement {
  /** Any valid token. The response may still be filtered. */
  record AnyToken() implements Requirement {}

  record ClusterAdmin() implements Requirement {}

  /** One of {@code rights} on the topic. */
  record OnTopic(String topicName, List<Right> rights) implements Requirement {}

  /** One of {@code rights} on the topic, whose name has to be looked up. */
  record OnTopicId(long topicId, List<Right> rights) implements Requirement {}

  record OnEachTopic(List<String> topicNames, Right right) implements Requirement {}

  /** {@code onTopic}, and a group that matches the token's patterns. */
  record InGroup(String groupName, Requirement onTopic) implements Requirement {}

  record Both(Requirement first, Requirement second) implements Requirement {}

  /** No token may send the request. */
  record NoRule() implements Requirement {}
}
