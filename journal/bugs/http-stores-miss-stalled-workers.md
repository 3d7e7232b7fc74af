# The Python and TypeScript stores missed stalled workers, and threw after a slow broker

Found by independent model testers: `contracts/11`, `contracts/12` and `http/07`.

**How it showed.** A worker that was paused inside `executemany` blocked other groups for as long as the pause lasted. With a default role, it also blocked its successor. A paused broker ended the TypeScript example with a database error.

**Cause.** Both stores lacked three fixes of the Java store. They looked only for the owner of a claimed row, compared `current_user` with the login role, and took a running `COPY` for a stalled one. TypeScript also reported the failure of a `ROLLBACK` on a session that PostgreSQL had ended.

**Fix.** Each transaction that lasts longer than a quarter of the stall timeout is watched from a second connection, which ends its stalled blockers by the Java store's rule. The Java store watches only after a timeout, but the examples exit at one. A worker gives a transaction up if its broker's answer took about as long as the stall timeout, and a failed `ROLLBACK` is ignored.

**Tests.** `test_stores.py`, for both clients.

**Cost.** Python starts one thread per transaction. A slow transaction takes a second connection, and ending a session needs PostgreSQL 14.
