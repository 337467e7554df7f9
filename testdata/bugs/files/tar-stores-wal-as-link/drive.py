"""Moves a crashed single copy with tar, in both ways of "Move a database" in docs/recovery.md. CONTROL=1 copies the two files with cp."""
from cluster import *

NODE, ROWS_PER_MOVE = "payments-1", 10
DATABASE = NODE + ".db"
TAR_COMMANDS = [
    f"tar -C old -cf move.tar {DATABASE} {DATABASE}-wal && tar -C {NODE} -xf move.tar",
    # In this order of members, tar stores -wal as a hard link.
    f"tar -C old -cf move.tar {DATABASE} {DATABASE}-wal-link {DATABASE}-wal && tar -C {NODE} -xf move.tar",
]

def run_moves():
    start_cluster({"payments": {"node_count": 1}, "front": {"node_count": 1}})
    commands = [f"cp old/{DATABASE} old/{DATABASE}-wal {NODE}"] if IS_CONTROL else TAR_COMMANDS
    for command in commands:
        for _ in range(ROWS_PER_MOVE):
            send_to_instance(NODE, "execute", statement="INSERT INTO effects VALUES ('token', 'charge', '')")
        stop_nodes([NODE])
        os.rename(NODE, "old")
        os.mkdir(NODE)
        subprocess.run(command, shell=True, check=True)
        shutil.rmtree("old")
        if not (start_nodes([NODE]) and wait_until_healthy()):
            return "the moved instance starts", execute_cli("status").stdout
    return len(commands) * ROWS_PER_MOVE, len(select_rows("payments", "SELECT 1 FROM effects"))

run_case(run_moves)
