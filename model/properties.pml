/* The properties of seal.pml. -DPROPERTY=name checks only that one. */
#define I1 1         /* Segments tile the positions. */
#define I3 2         /* Only committed or sealed records are served. */
#define I4 3         /* A sealed end covers all that was acknowledged or served, and never changes. */
#define I7 4         /* A subscriber advances only through owned positions, and skips no record. */
#define DURABILITY 5 /* Each acknowledged or sealed record is durable on a majority. */

#ifdef PROPERTY
#define CHECK(property, condition) assert(property != PROPERTY || (condition))
#else
#define CHECK(property, condition) assert(condition)
#endif

/* Scratch variables, which are written before they are read within one d_step. */
hidden byte block_index, run_index, is_sealed, is_owned;

/* Sets is_sealed and is_owned to what the metadata says about this stream at a position. */
inline look_up_position(position) {
  is_sealed = false;
  for (run_index : 1 .. run_count) {
    is_sealed = is_sealed || (run_start_position[run_index - 1] < position &&
        position <= run_end_position[run_index - 1])
  }
  is_owned = is_sealed || (is_owner && position > segment_start_position)
}

/* The successor starts at end_position, so a lower end would overlap the predecessor. */
inline check_seal(end_position) {
  CHECK(I1, end_position >= segment_start_position)
}

inline check_closure(end_count) {
  CHECK(I4, !IS_CLOSED || closed_count == end_count)
}

/* A producer may have been acknowledged for each block through committed_count. */
inline check_records() {
  CHECK(DURABILITY, committed_count <= MAJORITY_DURABLE_COUNT);
  CHECK(DURABILITY, !IS_CLOSED || closed_count <= MAJORITY_DURABLE_COUNT);
  CHECK(I4, !IS_CLOSED || committed_count <= closed_count);
  for (block_index : 1 .. block_count) {
    if
    :: block_kind[block_index] == RECORD ->
       look_up_position(block_position[block_index]);
       CHECK(I4, block_index > committed_count || is_owned);
       CHECK(DURABILITY, !is_sealed || block_index <= MAJORITY_DURABLE_COUNT);
       CHECK(I3, !is_sealed || !IS_CLOSED || block_index <= closed_count)
    :: else
    fi
  }
}
