"""A backup is recovered on another host while the original runs behind a partition. A single copy cannot notice that (docs/guarantees.md),
so a service of one node must be refused. In one of three, the recovery must be refused without --force. The control omits the partition."""
import subprocess

from harness import IS_CONTROL, log_event, require_condition
from harness.directory import require_init
from harness.network import partition_hosts, restore_network
from harness.services.tls_nodes import (
    SINGLE_BOOKING, Node, create_nodes, init_all_services, is_single_copy_refused, log_cli_output, run_case, set_up_case, start_nodes, write_directory)

set_up_case()

def run_recovery():
    is_refused = is_single_copy_refused()
    *payments, new_host = create_nodes("payments", 4)
    booking = Node("booking-1")
    require_init(), write_directory([SINGLE_BOOKING], [*payments, booking])
    start_nodes([*payments, booking]), init_all_services()
    original = payments[0]
    booking.get_value("wait_for_call", CallID=booking.get_value("call", Key="order-1"))
    original.get_value("update", Key="before-backup")
    new_host.data_directory.mkdir()
    require_condition(log_cli_output("backup", "--database", "payments-1/payments-1.db", "payments-4/payments-1.db") == 0, "the backup succeeds")
    if not IS_CONTROL:
        partition_hosts(payments, [new_host, booking])
    original_address, original.address = original.address, new_host.address
    write_directory([SINGLE_BOOKING], [*payments, booking])
    recovery = subprocess.run("nsenter --net=/run/netns/payments-4 bin/callkernel recover --database payments-4/payments-1.db --directory directory.json "
                              "--ca certs/ca.crt --cert certs/services/payments.crt".split(), capture_output=True, text=True)
    log_event(recovery.stderr)
    original.address = original_address
    restore_network()
    original.get_value("update", Key="after-recovery")
    result = booking.send_command("wait_for_call", 30, CallID=booking.get_value("call", Key="order-2"))
    actual = {"is_single_copy_refused": is_refused, "is_recovery_refused": recovery.returncode != 0 and "would retire" in recovery.stderr,
              "original_serves": "value" in result}
    return all(actual.values()), dict.fromkeys(actual, True), actual

run_case(run_recovery)
