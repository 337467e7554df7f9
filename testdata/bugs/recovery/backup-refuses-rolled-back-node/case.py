"""One node of three is upgraded from 0579392, is refused, and is rolled back.
The current CLI cannot tell that node from a stopped one, so it must refuse a backup with advice. That of 0579392 must make one."""
import signal

from harness import require_condition, wait_until
from harness.services.scripted import nodes, run_case, run_cli, set_up_case, start_nodes, stop_nodes
from harness.services.scripted.old_release import check_refusal

set_up_case(old_revision="0579392")

def roll_back_and_back_up(upgraded_names):
    stop_nodes(upgraded_names, signal.SIGTERM)
    require_condition(start_nodes(upgraded_names, "0579392"), "the node of 0579392 starts again")
    is_healthy = wait_until(lambda: run_cli("status", version="0579392").returncode == 0, 30)
    arguments = ["backup", "--database", nodes[upgraded_names[0]].get_database_path("payments.0")]
    refusal = run_cli(*arguments, "refused.db", is_printed=True)
    return {
        "unhealthy_after_rollback": not is_healthy,
        "backup_not_refused": refusal.returncode == 0 or "--allow-stale" not in refusal.stderr,
        "advice_failed": run_cli(*arguments, "--allow-stale", "stale.db").returncode != 0,
        "backup_failed": run_cli(*arguments, "backup.db", version="0579392").returncode != 0,
    }

run_case(lambda: check_refusal("payments", 1, stop_signal=signal.SIGTERM, after_refusal=roll_back_and_back_up))
