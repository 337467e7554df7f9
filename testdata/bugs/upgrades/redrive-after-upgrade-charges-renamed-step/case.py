from harness.services.workflow import run_case
from harness.services.workflow.scenarios.renamed_charge import build_releases, compare_charges, fail_renamed_redrive

build_releases()


def execute_case(cluster):
    """The second re-drive starts after the upgrade."""
    failed_id = fail_renamed_redrive(cluster)
    cluster.deploy_release(3)
    return compare_charges(cluster, cluster.redrive_call(failed_id))


run_case(execute_case)
