/*
 * Ownership, OwnershipCheck and StreamSubscribers, for seal.pml.
 *
 * In each state, the subscriber tries every cursor against every view that a replica has or once
 * had. It therefore needs no state: what an earlier view served is checked again after each seal.
 */
#define OPEN_END 255

hidden byte view_count, span_index, span_count, readable_position, is_complete;
hidden byte span_start_position[MAX_RUN_COUNT], span_end_position[MAX_RUN_COUNT];
hidden byte through_position, checked_position;

/* Checks the advance through each span. Any cursor within the span gets a suffix of it. */
inline check_view(held_count) {
  for (span_index : 1 .. span_count) {
#ifdef BUG_ADVANCE_WITHOUT_OWNERSHIP
    through_position = readable_position;
#else
    through_position = (is_complete -> span_end_position[span_index - 1] :
        MIN(span_end_position[span_index - 1], readable_position));
#endif
    for (checked_position : span_start_position[span_index - 1] + 1 .. through_position) {
      look_up_position(checked_position);
      CHECK(I7, is_owned);
      CHECK(I4, is_owned)
    }
    for (block_index : 1 .. block_count) {
      if
      :: block_kind[block_index] == RECORD &&
             span_start_position[span_index - 1] < block_position[block_index] &&
             block_position[block_index] <= through_position ->
         CHECK(I7, block_index <= held_count);
         CHECK(I3, block_index <= (IS_CLOSED -> closed_count : committed_count))
      :: else
      fi
    }
  }
}

#ifdef BUG_SERVE_UNCOMMITTED_BLOCKS
#define SERVED_COUNT block_count
#else
#define SERVED_COUNT committed_count
#endif

/* An active or fenced copy derives ownership from the markers in its committed prefix. */
inline check_marker_views() {
  span_count = 0;
  is_complete = false;
  for (view_count : 1 .. SERVED_COUNT) {
    readable_position = block_position[view_count];
    if
    :: block_kind[view_count] == OPEN ->
       span_start_position[span_count] = marker_start_position[view_count];
       span_end_position[span_count] = OPEN_END;
       span_count++
    :: block_kind[view_count] == END -> span_end_position[span_count - 1] = readable_position
    :: else
    fi;
    check_view(view_count)
  }
}

/* A closed copy takes ownership from the closure, and may hold any prefix. */
inline check_closed_views() {
  span_count = run_count;
  for (span_index : 1 .. run_count) {
    span_start_position[span_index - 1] = run_start_position[span_index - 1];
    span_end_position[span_index - 1] = run_end_position[span_index - 1]
  }
  for (view_count : 0 .. block_count) {
    readable_position = block_position[MIN(view_count, closed_count)];
#ifdef BUG_ADVANCE_WITHOUT_BLOCKS
    is_complete = true;
#else
    is_complete = view_count >= closed_count;
#endif
    check_view(view_count)
  }
}

active proctype subscriber() {
  do
  :: d_step {
       check_records();
       check_marker_views();
       if
       :: IS_CLOSED -> check_closed_views()
       :: else
       fi;
       skip }
  od
}
