"""booking joins after the six instances of payments, so it meets only some. Those six then start without their volumes.
In the control booking is listed from the start."""
from harness import IS_CONTROL, wait_until
from harness.directory import require_init
from harness.services.tls_nodes import (
    SINGLE_BOOKING, Node, all_nodes, create_nodes, init_all_services, kill_nodes, run_case, set_up_case, start_nodes, write_directory)

set_up_case()

def run_empty_disks():
    payments, booking = create_nodes("payments", 6), Node("booking-1")
    services, founders = [{"name": "payments", "replicas": 1}], all_nodes if IS_CONTROL else payments
    require_init(), write_directory(services + [SINGLE_BOOKING] * IS_CONTROL, founders)
    start_nodes(founders), init_all_services()
    for node in payments:
        node.get_value("update", Key="original-row")
    write_directory([*services, SINGLE_BOOKING], all_nodes)
    for node in all_nodes:
        node.get_value("reload_directory") if node.is_running() else node.start_process()
    init_all_services()
    booking.get_value("update", Key="started")
    kill_nodes(payments)
    for node in payments:
        node.data_directory.rename(node.name + ".volume"), node.clear_shared_memory(), node.start_process(may_fail=True)
    serving_nodes = wait_until(lambda: [node.name for node in payments
                                        if node.list_keys(0.5) == [] and "value" in node.send_command("update", Key="on-empty-disk")], 12)
    return not serving_nodes, "no empty database answers a View and confirms an Update", f"these do: {serving_nodes}"

run_case(run_empty_disks)
