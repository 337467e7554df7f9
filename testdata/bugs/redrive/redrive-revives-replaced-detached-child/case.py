from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("outage")
    cluster.require_state(cluster.submit_booking("b1"), "failed")
    wait_or_raise(lambda: "release:T1" in cluster.list_effects("payments", "b1"), 30, "the release of T1")
    cluster.set_flag("outage", False)
    if not IS_CONTROL:
        cluster.set_flag("t1-is-full")
    for round_number in (1, 2):  # A re-drive by filter is documented as safe to repeat.
        for call_id in cluster.send_to_booking("redrivable"):
            print(f"round {round_number}: re-drive of {call_id}:", cluster.send_to_booking("outcome", id=cluster.redrive_call(call_id)))
    effects = cluster.list_effects("payments", "b1")
    print("effects:", effects)
    return "extra payments: 0", f"extra payments: {max(0, sum(effect.startswith('pay:') for effect in effects) - 1)}"


run_case(execute_case)
