"""Three deploys change a saved step without a declaration. CONTROL=1 deploys a release with unchanged steps instead."""
import pathlib, shutil, signal, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.tls_nodes import LISTED_PAYMENTS, Node, all_nodes, run_case, set_up_case, write_directory

set_up_case()

def count_charges(node, key):
    """Counts the external charges of the run's Do steps, and the rows of its children."""
    (path := pathlib.Path("external-charges")).touch()
    return path.read_text().split().count(key) + node.list_keys().count("child-of-" + key)

def deploy_release(node, release):
    """Opens a run under the first release, deploys release, and returns the run's charge count and status."""
    node.start_process()
    call_id = node.get_value("submit", Method="workflow", Key=release)
    require_condition(wait_until(lambda: count_charges(node, release) == 1, 10), "the first release charges")
    time.sleep(2)  # Both steps are saved within milliseconds.
    node.stop_process(signal.SIGTERM)
    node.start_process("-release", "unchanged" if IS_CONTROL else release)
    node.send_command("wait_for_call", 2, Method="workflow", CallID=call_id)
    log_event(f"{release}: after the deploy, charges={count_charges(node, release)} status={node.get_value('get_status', CallID=call_id)}")
    if release == "renamed-in-one-branch":  # This run takes the other branch, which still has the step name "charge".
        node.get_value("submit_and_wait", Method="workflow", Key="express-order")
        node.send_command("wait_for_call", 15, Method="workflow", CallID=call_id)
    status, charge_count = node.get_value("get_status", CallID=call_id), count_charges(node, release)
    node.stop_process(signal.SIGTERM)
    shutil.rmtree(node.data_directory)
    return {"charges": charge_count, "state": status["state"]}

def run_deploys():
    node = Node("payments-1")
    write_directory([LISTED_PAYMENTS], all_nodes)
    outcomes = {release: deploy_release(node, release) for release in ("renamed-in-one-branch", "renamed-retyped-reordered", "replaced-child")}
    return all(outcome["charges"] == 1 for outcome in outcomes.values()), "one charge per run; a run that does not fit stays suspended", outcomes

run_case(run_deploys)
