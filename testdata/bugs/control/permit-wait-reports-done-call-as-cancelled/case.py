"""A handler with a rate limit waits for a charge with SubmitAndWait and context.WithoutCancel. Its own call is cancelled, and the charge
then commits. The wait must return the charge's response, since ErrCancelled says that it has no effect. The control has no rate limit."""
import os, pathlib, time

from harness import wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("slow-bank")
    call_id = cluster.submit_booking("b1")
    wait_or_raise(lambda: os.path.exists("charge-started"), 30, "the charge has started")
    print(cluster.send_to_booking("cancel", id=call_id))
    time.sleep(3)  # The handler's permit expires.
    cluster.set_flag("slow-bank", False)
    outcome = wait_or_raise(lambda: os.path.exists("outcome") and pathlib.Path("outcome").read_text(), 30, "the wait has returned")
    effects = wait_or_raise(lambda: cluster.list_effects("payments", "b1"), 30, "the charge has committed")
    return ("charged", ["charged"]), (outcome, effects)


run_case(execute_case)
