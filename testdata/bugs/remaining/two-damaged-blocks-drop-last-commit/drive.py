"""One bit is flipped in each of two blocks of a single copy's last WAL commit, and the unsynced marker after that commit is lost, as in a
power loss. CONTROL=1 damages only one block. WRITES_ZEROS=1 zeroes the frame's bytes in those blocks instead."""
from cluster import *

WAL_HEADER_BYTES, FRAME_HEADER_BYTES, BLOCK_BYTES = 32, 24, 4096

def run_damage():
    node = Node("booking-1")
    write_directory([], all_nodes)
    node.start_process()
    node.get_value("update", Key="first-row"), time.sleep(2), node.get_value("update", Key="last-row")
    node.stop_process(), node.clear_shared_memory()
    wal_path = node.data_directory / "booking-1.db-wal"
    content = bytearray(wal_path.read_bytes())
    frame_bytes, row_offset = FRAME_HEADER_BYTES + int.from_bytes(content[8:12], "big"), content.rindex(b"last-row")
    # The marker is a frame header with page number 0 and the WAL's salt.
    marker_offset = next(offset for offset in range(WAL_HEADER_BYTES, len(content), frame_bytes) if content[offset:offset + 4] == bytes(4))
    require_condition(row_offset < marker_offset and content[marker_offset + 8:marker_offset + 16] == content[16:24], "a marker follows the row")
    frame_offset = row_offset - (row_offset - WAL_HEADER_BYTES) % frame_bytes
    for offset in [frame_offset] if IS_CONTROL else [frame_offset, frame_offset + BLOCK_BYTES]:
        if os.environ.get("WRITES_ZEROS") == "1":
            block_offset = offset - offset % BLOCK_BYTES
            start, end = max(frame_offset, block_offset), min(frame_offset + frame_bytes, block_offset + BLOCK_BYTES)
            content[start:end] = bytes(end - start)
        else:
            content[offset] ^= 1
    content[marker_offset:marker_offset + FRAME_HEADER_BYTES] = bytes(FRAME_HEADER_BYTES)
    wal_path.write_bytes(content)
    response = node.send_command("view") if node.start_process(may_fail=True) else {"error": node.read_last_log_line()}
    keys = [row["key"] for row in response.get("value", [])]
    return ("corrupt" in response.get("error", "") or keys == ["first-row", "last-row"], "the start fails with corrupt, or both confirmed rows exist",
            response.get("error", f"rows={keys}"))

run_case(run_damage)
