"""96 clients repeat a query with a response of 1 MiB, a handler of 0.5 s and a timeout of 8 s. One further client cancels one query."""
from harness import IS_CONTROL
from harness.services.workflow.listed import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    counts = cluster.send_request("booking-1", "load", http_timeout=40, cancel=int(not IS_CONTROL))
    print(counts)
    return 0, counts["failures"]


run_case(execute_case, {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023"})
