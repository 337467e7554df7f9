"""Operations on the services of refunds.go."""
import json, re

from harness import wait_or_raise


def book_and_cancel(cluster, prefix, detail="", count=1):
    return cluster.send_request("booking-1", "book-and-cancel", prefix=prefix, detail=detail, count=count)


def wait_for_failed_refunds(cluster, count):
    def list_ids():
        ids = cluster.run_cli("calls", "list", "--state", "failed", "--method", "payments.refund", "--ids", is_quiet=True).stdout.split()
        return len(ids) == count and ids
    return wait_or_raise(list_ids, 30, f"{count} failed refunds")


def get_diagnosis(cluster, call_id):
    cluster.run_cli("calls", "show", call_id)
    return json.loads(cluster.run_cli("calls", "show", call_id, "--json", is_quiet=True).stdout)["diagnosis"]


def count_reported_refunds(cluster, is_quiet=False):
    """Returns the number of failed compensations in the output of "callkernel status"."""
    match = re.search(r"failed compensations: (\d+)", cluster.run_cli("status", is_quiet=is_quiet).stdout)
    return int(match[1]) if match else 0
