package io.rangelog.client.group;

import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline;

/** A worker's positions in one topic. Unlike a cursor, they may cover no key. */
record InputPositions(IntervalMap<Long> positions, Timeline timeline) {}
