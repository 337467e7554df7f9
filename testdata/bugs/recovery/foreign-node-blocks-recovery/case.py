"""A service from DNS loses every disk and is restored from a backup, while its DNS name also has the address of a staging node. Both
deployments are nodes of this test, with one certificate authority. The control omits that address."""
import json, shutil

from harness import IS_CONTROL, require_condition, wait_until
from harness.cli import run_cli_with_tls
from harness.directory import require_init
from harness.services.tls_nodes import (
    DNS_PAYMENTS, SINGLE_BOOKING, Node, create_nodes, dns_records, init_payments, init_service, kill_nodes, log_cli_output, run_case, set_up_case,
    start_nodes, wait_until_stable, write_directory)

set_up_case()

def recover_instance():
    return log_cli_output("recover", "payments.0", "--timeout", "15s") == 0

def run_restore():
    production, staging, caller = create_nodes("payments-production", 3), create_nodes("payments-staging", 3), Node("booking-1")
    require_init(), write_directory([DNS_PAYMENTS], [], "staging-directory.json")
    dns_records.update({("payments", node.address): staging for node in staging})
    start_nodes(staging, "-directory", "staging-directory.json")
    dns_records["payments"] = staging
    require_condition(init_payments("staging-directory.json") == 0, "staging forms")
    dns_records["payments"] = production
    write_directory([DNS_PAYMENTS, SINGLE_BOOKING], [caller])
    start_nodes([*production, caller])
    require_condition(init_service("--all") == 0, "production forms")
    leader = wait_until_stable(production)
    replica_path = next(leader.data_directory.rglob("payments.0.db"))
    run_cli_with_tls("backup", "--database", replica_path, "backup.db", directory="").check_returncode()
    caller.get_value("submit_and_wait", Key="after-backup")

    kill_nodes(production)
    for node in production:
        shutil.rmtree(node.data_directory), node.clear_shared_memory()
    replica_path.parent.mkdir(parents=True), shutil.copy("backup.db", replica_path)
    start_nodes(production)
    require_condition(wait_until(lambda: "callkernel recover" in run_cli_with_tls("status").stdout, 40), "the restored instance is fenced")
    if not IS_CONTROL:
        dns_records.update({("payments", node.address): [*production, staging[0]] for node in production})
        require_condition(wait_until(lambda: all("another deployment" in json.dumps(node.get_stats()) for node in production), 40),
                          "the restored nodes have met the staging node")
    is_recovered = recover_instance()
    dns_records.update({("payments", node.address): production for node in production})
    require_condition(is_recovered or wait_until(recover_instance, 40, 3), "the recovery succeeds once DNS is corrected")
    return is_recovered, "callkernel recover succeeds", "it succeeds" if is_recovered else "it is refused until DNS is corrected"

run_case(run_restore)
