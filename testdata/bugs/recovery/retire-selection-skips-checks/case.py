"""`retire` with --instance, --service or --address names an instance that only lacks a majority. The control passes no such flag."""
from harness import IS_CONTROL, require_condition, wait_until
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, SINGLE_BOOKING, Node, all_nodes, create_nodes, kill_nodes, log_cli_output, run_case, set_up_case, start_services, wait_until_stable,
    write_directory)

set_up_case()

def run_retirement():
    payments, booking = create_nodes("payments", 3), Node("booking-1")
    write_directory([LISTED_PAYMENTS, SINGLE_BOOKING], all_nodes)
    start_services(all_nodes)
    leader = wait_until_stable(payments)
    booking.get_value("wait_for_call", CallID=booking.get_value("call", Key="order-1"))
    kill_nodes([leader, next(node for node in payments if node is not leader)])
    def get_peer():
        return next(peer for peer in booking.get_value("get_kernel_stats")["peers"] if peer["instance"] == "payments.0")
    require_condition(wait_until(lambda: not get_peer().get("connected"), 30), "the connection to payments.0 closes")
    selections = [[]] if IS_CONTROL else [["--instance", "booking-1"], ["--service", "booking"], ["--address", booking.address + ":7100"]]
    accepted = [flags for flags in selections if log_cli_output("retire", "payments.0", "--yes", *flags) == 0]
    return not accepted and not get_peer().get("retired"), "every command is refused", f"accepted={accepted}; peer={get_peer()}"

run_case(run_retirement)
