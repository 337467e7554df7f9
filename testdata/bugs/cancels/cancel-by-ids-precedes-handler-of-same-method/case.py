"""20 handlers each wait for a delayed call of their own method that is no child. The operator passes the ids of the handlers first.
No fallback must commit. The control cancels the handlers in an earlier command."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()
HANDLER_COUNT = 20


def execute_case(cluster):
    handler_ids = [cluster.submit_booking(f"b{index}") for index in range(HANDLER_COUNT)]
    awaited_ids = [wait_or_raise(lambda: cluster.get_status(call_id)["progress"], 30, "the handler waits") for call_id in handler_ids]
    for call_ids in [handler_ids, awaited_ids] if IS_CONTROL else [handler_ids + awaited_ids]:
        print(cluster.run_cli("cancel", *call_ids, is_quiet=True).stdout.splitlines()[-1])
    return "done_count=0", f"done_count={sum(cluster.wait_for_result(call_id)['state'] == 'done' for call_id in handler_ids)}"


run_case(execute_case, instance_count=2)
