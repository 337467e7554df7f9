"""Operations on the services of deposits.go."""
from harness import wait_or_raise

def create_expired_redrive(cluster):
    """Returns the id of a re-drive whose deadline has passed while it waited for the refund of the failed run. That refund is then done."""
    cluster.set_flag("docks-down"), cluster.set_flag("refunds-down")
    call_id = cluster.send_http("calls/booking.book?wait=20s&timeout=3s", {"booking": "b1"}, "b1")[1]["id"]
    cluster.require_state(call_id, "failed")
    cluster.set_flag("docks-down", False)
    cluster.run_cli("redrive", "--method", "booking.book", "--yes")
    redrive_id = cluster.get_status(call_id)["redriven_as"]
    cluster.require_state(redrive_id, "cancelled")
    cluster.set_flag("refunds-down", False)
    wait_or_raise(lambda: "refund" in cluster.list_effects("payments", "b1"), 30, "the refund")
    return redrive_id
