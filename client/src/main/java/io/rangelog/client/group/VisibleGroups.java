package io.rangelog.client.group;

import io.rangelog.client.GroupDescription;
import java.util.List;

/**
 * The groups that a token may list. It is no part of the public API.
 *
 * @param topicCount the topics whose groups it may list, with those that have none
 */
public record VisibleGroups(List<GroupDescription> groups, int topicCount) {}
