"""Discards unsynced changes of a stopped broker, using the journal of disk_faults.c."""

import os
import struct

WRITE, SYNC, SYNC_DIRECTORY, CREATE, RENAME, UNLINK, READ, SYNC_FAILURE = (1 << n for n in range(8))
HEADER = struct.Struct("<IIQQQQ")
SECTOR_SIZE = 512


def read_journal(state):
    """Returns the unsynced writes by inode, the unsynced directory operations, and the inodes
    whose fsync has failed."""
    data = (state / "journal").read_bytes() if (state / "journal").exists() else b""
    writes, operations, failed_inodes, position = {}, [], set(), 0
    while position + HEADER.size <= len(data):
        kind, size, inode, offset, old_size, length = HEADER.unpack_from(data, position)
        payload = data[position + HEADER.size : position + HEADER.size + size]
        if len(payload) < size:
            break
        if kind == WRITE:
            writes.setdefault(inode, []).append((position, offset, old_size, length, payload))
        elif kind == SYNC:
            writes[inode] = [write for write in writes.get(inode, []) if write[0] >= offset]
            failed_inodes.discard(inode)
        elif kind == SYNC_DIRECTORY:
            operations = [operation for operation in operations if operation[0] >= offset]
        elif kind == SYNC_FAILURE:
            failed_inodes.add(inode)
        else:
            operations.append((position, kind, payload.decode()))
        position += HEADER.size + size
    if position < len(data):
        os.truncate(state / "journal", position)
    return writes, operations, failed_inodes


def undo_writes(path, writes, random, keep_probability):
    """Each sector returns to one of its versions since the last fsync."""
    sector_size = random.choice([SECTOR_SIZE, 4096, 65536])
    kept_sectors = set()
    with open(path, "r+b") as file:
        size = os.fstat(file.fileno()).st_size
        for _, offset, _, length, old_bytes in reversed(writes):
            old_bytes = old_bytes.ljust(length, b"\0")
            for sector in range(offset // sector_size, (offset + length - 1) // sector_size + 1):
                if sector in kept_sectors or random.random() < keep_probability:
                    kept_sectors.add(sector)
                    continue
                start = max(offset, sector * sector_size)
                end = min(offset + length, (sector + 1) * sector_size, size)
                if start < end:
                    os.pwrite(file.fileno(), old_bytes[start - offset : end - offset], start)
        sizes = [writes[0][2]] if keep_probability == 0 else [w[2] for w in writes] + [size] * 2
        file.truncate(min(size, random.choice(sizes)))


def discard_failed_writes(directory, state, random):
    """Drops the writes of each file whose fsync has failed, like an eviction of its pages."""
    writes, _, failed_inodes = read_journal(state)
    for path in directory.iterdir():
        inode = path.stat().st_ino
        if inode in failed_inodes and writes.get(inode):
            undo_writes(path, writes[inode], random, random.choice([0, 0.5]))
            with open(state / "journal", "ab") as journal:
                journal.write(HEADER.pack(SYNC, 0, inode, journal.tell(), 0, 0))


def discard_unsynced_changes(directory, state, random):
    writes, operations, _ = read_journal(state)
    keep_probability = random.choice([0, 0, 0.5, 0.9])
    kept_names = set()
    for _, kind, payload in reversed(operations):
        source, target, saved = (payload.split("/") + ["", ""])[:3]
        names = {source, target} - {""}
        if names & kept_names or random.random() < keep_probability:
            kept_names |= names
        elif kind == CREATE:
            (directory / source).unlink(missing_ok=True)
        elif kind == UNLINK and (state / saved).exists():
            (state / saved).rename(directory / source)
        elif kind == RENAME and not (directory / source).exists() and (directory / target).exists():
            (directory / target).rename(directory / source)
            if (state / saved).exists():
                (state / saved).rename(directory / target)
    for path in directory.iterdir():
        if writes.get(path.stat().st_ino):
            undo_writes(path, writes[path.stat().st_ino], random, keep_probability)
    for path in [*state.glob("saved-*"), state / "journal"]:
        path.unlink(missing_ok=True)
    return f"{sum(map(len, writes.values()))} writes, {len(operations)} directory operations"
