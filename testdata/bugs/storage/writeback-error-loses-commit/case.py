"""The leader's disk fails writes for 200 ms, during the background writeback of its database file."""
import contextlib, ctypes, glob, os, time

from harness import IS_CONTROL, report_result, wait_until
from harness.disks import BLOCK_BYTES, Volume
from harness.processes import run_command
from harness.services.ledger import INSTANCE, Cluster, build_query, set_up_case

set_up_case()
SYNC_FILE_RANGE_WRITE = 2
LIBC = ctypes.CDLL(None, use_errno=True)
SELECT_BALANCE = build_query("SELECT balance FROM accounts")


@contextlib.contextmanager
def fail_requests(volume):
    """Makes each request to the device of volume fail with EIO, by limiting its size to one block."""
    volume.limit_device_size(BLOCK_BYTES)
    try:
        yield
    finally:
        volume.limit_device_size(0)


def start_writeback(file):
    """Does what Linux does 30 s after a write. It neither waits for an error nor consumes one."""
    LIBC.sync_file_range(file.fileno(), ctypes.c_int64(0), ctypes.c_int64(0), SYNC_FILE_RANGE_WRITE)


def evict_clean_pages(file):
    """Does what memory pressure does."""
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def insert_rows(table, row_count):
    return (f"WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {row_count}) "
            f"INSERT INTO {table} SELECT 2, zeroblob(3000) FROM numbers;")


with Cluster() as cluster:
    # With these options, no journal commit coincides with the fault.
    volumes = {node: Volume(node, cluster.get_data_directory(node), 256, ["-E", "lazy_itable_init=0"], "loop,commit=600") for node in cluster.nodes}
    cluster.start_all_nodes()
    leader = cluster.wait_for_stable_leaders()[INSTANCE]
    # Each row of archive and counters takes one page. archive exceeds the writer's cache of 16 MiB.
    cluster.run_steps(leader, INSTANCE, "migrate", ["CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (1000);"
                                                    "CREATE TABLE counters (value, padding); CREATE TABLE archive (value, padding);"
                                                    + insert_rows("counters", 100) + insert_rows("archive", 8000)], 30)
    time.sleep(3)
    run_command("sync", "--file-system", cluster.get_data_directory(leader))

    cluster.run_steps(leader, INSTANCE, "update", ["UPDATE accounts SET balance = balance + 100"], 30)
    print("balance after the acknowledged deposit of 100:", cluster.run_steps(leader, INSTANCE, "view", [SELECT_BALANCE], 30))
    for _ in range(11):  # The WAL passes 1,000 frames, so a checkpoint copies the new balance to the database file.
        cluster.run_steps(leader, INSTANCE, "update", ["UPDATE counters SET value = value + 1"], 30)
    time.sleep(1)

    [database_path] = glob.glob(f"{cluster.get_data_directory(leader)}/*.replicas/*.db")
    with open(database_path, "rb") as database_file:
        with contextlib.nullcontext() if IS_CONTROL else fail_requests(volumes[leader]):
            start_writeback(database_file)
            time.sleep(0.2)
        evict_clean_pages(database_file)

    def run_on_leader(mode, step):
        """Repeats step after ErrMoved, which commits nothing."""
        def try_once():
            node = cluster.find_leaders().get(INSTANCE)
            is_available = node and "value" in cluster.send_steps(node, INSTANCE, "view", [build_query("SELECT 1")], 1)
            reply = cluster.send_steps(node, INSTANCE, mode, [step]) if is_available else {"code": "moved"}
            if mode != "view" and reply.get("code", "moved") != "moved":
                raise RuntimeError(reply["error"])
            return "value" in reply and (mode != "view" or str(reply["value"][0][0]))
        return wait_until(try_once, 30)

    viewed_balance = run_on_leader("view", SELECT_BALANCE)
    run_on_leader("update", "SELECT sum(value) FROM archive; UPDATE accounts SET balance = balance + 1")
    time.sleep(2)
    cluster.kill_node(leader)
    final_balance = run_on_leader("view", SELECT_BALANCE)
report_result("View after the fault: 1100; after a deposit of 1, on the two healthy nodes: 1101",
              f"View after the fault: {viewed_balance}; after a deposit of 1, on the two healthy nodes: {final_balance}")
