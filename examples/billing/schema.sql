CREATE TABLE account_totals (
  account VARCHAR(64) PRIMARY KEY,
  total_cents BIGINT NOT NULL,
  charge_count BIGINT NOT NULL
);

-- The key and the value are bytes, because a bad record need not be valid text.
CREATE TABLE dead_letters (
  record_key BYTEA NOT NULL,
  record_value BYTEA NOT NULL,
  append_time TIMESTAMPTZ NOT NULL,
  reason TEXT NOT NULL
);

-- The constraint makes the IDs unique. A primary key would refuse one above 2,704 bytes.
CREATE TABLE event_ids (
  id BYTEA NOT NULL,
  EXCLUDE USING hash (id WITH =)
);
