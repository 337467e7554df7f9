"""A handler holds a mutex, and waits for a step on another goroutine. Its first attempt times out in that step. The next attempt needs the mutex.
The control runs the step on the handler's goroutine."""
from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    call_id = cluster.submit_booking("b1", detail="" if IS_CONTROL else "goroutine")
    print(status := cluster.wait_for_result(call_id, 20))
    return "done", status["state"]


run_case(execute_case)
