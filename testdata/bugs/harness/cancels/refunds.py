"""Operations on the services of refund_scenario.go."""
import json, re
from cluster import wait_until


def book_and_cancel(cluster, prefix, detail="", count=1):
    return cluster.send_request("booking-1", "book-and-cancel", prefix=prefix, detail=detail, count=count)


def wait_for_failed_refunds(cluster, count):
    def list_ids():
        ids = cluster.run_command("calls", "list", "--state", "failed", "--method", "payments.refund", "--ids", is_quiet=True).stdout.split()
        return len(ids) == count and ids
    return wait_until(f"{count} failed refunds", list_ids)


def get_diagnosis(cluster, call_id):
    cluster.run_command("calls", "show", call_id)
    return json.loads(cluster.run_command("calls", "show", call_id, "--json", is_quiet=True).stdout)["diagnosis"]


def count_reported_refunds(cluster, is_quiet=False):
    """Returns the number of failed compensations in the output of "callkernel status"."""
    match = re.search(r"failed compensations: (\d+)", cluster.run_command("status", is_quiet=is_quiet).stdout)
    return int(match[1]) if match else 0
