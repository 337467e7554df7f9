"""The backup of a single copy is recovered on another host while the original runs behind a partition. The control stops the original."""
from cluster import *

def run_recovery():
    original, booking, new_host = Node("payments-1"), Node("booking-1"), Node("payments-2")
    services = [{"name": "payments", "replicas": 1}]
    write_directory(services, [original, booking])
    start_nodes([original, booking])
    booking.get_value("wait_for_call", CallID=booking.get_value("call", Key="order-1"))
    new_host.data_directory.mkdir()
    require_condition(log_cli_output("backup", "--database", "payments-1/payments-1.db", "payments-2/payments-1.db") == 0, "the backup succeeds")
    isolate_node(original)
    if IS_CONTROL:
        original.stop_process()
    original.address = new_host.address
    write_directory(services, [original, booking])
    booking.get_value("reload_directory")
    run_command("nsenter --net=/run/netns/payments-2 bin/callkernel recover --force --database payments-2/payments-1.db "
                "--directory directory.json --ca certs/ca.crt --cert certs/services/payments.crt")
    response = original.send_command("update", 20, Key="order-2")
    return "value" not in response, "the retired database confirms no Update", f"response={response}"

run_case(run_recovery)
