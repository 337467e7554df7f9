from harness.services.workflow import run_case
from harness.services.workflow.scenarios.renamed_charge import build_releases, compare_charges, fail_renamed_redrive

build_releases()


def execute_case(cluster):
    """The second re-drive starts under 0579392, and reaches the renamed step after the upgrade."""
    failed_id = fail_renamed_redrive(cluster)
    cluster.set_flag("paused")
    cluster.wait_for_progress(redrive_id := cluster.redrive_call(failed_id), "paused")
    cluster.deploy_release(3)
    cluster.set_flag("paused", False)
    return compare_charges(cluster, redrive_id)


run_case(execute_case)
