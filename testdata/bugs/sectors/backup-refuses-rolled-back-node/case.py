"""One node of three is upgraded from 0579392, is refused, and is rolled back. A backup of its healthy replica must succeed."""
from old_release import *

def roll_back_and_back_up(upgraded_names):
    stop_nodes(upgraded_names, signal.SIGTERM)
    require_value(start_nodes(upgraded_names, "0579392"), "the node of 0579392 starts again")
    is_healthy = wait_until(lambda: execute_cli("status", version="0579392").returncode == 0, 30)
    backup = execute_cli("backup", "--database", nodes[upgraded_names[0]].get_database_path("payments.0"), "backup.db", is_printed=True)
    return {"unhealthy_after_rollback": not is_healthy, "backup_failed": backup.returncode != 0}

run_case(lambda: check_refusal("payments", 1, stop_signal=signal.SIGTERM, after_refusal=roll_back_and_back_up))
