"""Each function returns the execute_case for one handler variant of step_errors.go or fallbacks.go."""
import os

from harness import IS_CONTROL, wait_or_raise, wait_until


def read_ledger():
    return open("ledger-b1").read().split() if os.path.exists("ledger-b1") else []


def build_refund_case(variant):
    def execute_case(cluster):
        for flag in ("outage-card", "outage-fee"):
            cluster.set_flag(flag)
        call_id = cluster.submit_booking("b1", detail=variant)
        cluster.wait_for_progress(call_id, "paid")
        cluster.send_to_booking("cancel", id=call_id)
        wait_or_raise(lambda: os.path.exists("error-refunded-b1"), 30, "a failed refund attempt")
        for flag in ("outage-card", "outage-fee"):
            cluster.set_flag(flag, False)
        wait_until(lambda: "refunded" in cluster.list_effects("payments", "b1"), 8)
        return ["deposit", "refunded"], cluster.list_effects("payments", "b1")
    return execute_case


def build_redrive_case(variant):
    def execute_case(cluster):
        cluster.set_flag("outage-card")
        call_id = cluster.submit_booking("b1", detail=variant)
        cluster.require_state(call_id, "failed")
        cluster.set_flag("outage-card", False)
        status = cluster.wait_for_result(cluster.redrive_call(call_id), 10)
        print(status, read_ledger(), cluster.list_effects("payments", "b1"))
        os.system("grep -h suspended booking-*.log")
        # The child "notify" stands, and follows the undone reservation.
        expected = ("redrive_refused", "release") if "notify" in variant else ("done", "reserve")
        return expected, (status["error"].split(":")[0] or status["state"], [effect for effect in read_ledger() if effect != "alert"][-1])
    return execute_case


def build_kept_error_case(variant):
    """The outage lasts for more than the 12 attempts after which the run used to fail, or for 2 in the control."""
    def execute_case(cluster):
        cluster.set_flag("outage-card")
        call_id = cluster.submit_booking("b1", detail=variant)
        def has_outage_lasted():
            status = cluster.get_status(call_id)
            return status["state"] == "failed" or status["attempt"] > (2 if IS_CONTROL else 15)
        wait_or_raise(has_outage_lasted, 30, "the end of the outage")
        cluster.set_flag("outage-card", False)
        return ("done", 1), (cluster.wait_for_result(call_id)["state"], read_ledger().count("card"))
    return execute_case


def build_fallback_case(variant):
    def execute_case(cluster):
        cluster.set_flag("outage-card")
        call_id = cluster.submit_booking("b1", detail=variant)
        wait_or_raise(lambda: os.path.exists("error-booked-b1"), 30, "a failed attempt")
        cluster.set_flag("outage-card", False)
        cluster.require_state(call_id, "done")
        return ["account"], wait_or_raise(lambda: cluster.list_effects("payments", "b1"), 30, "the account's charge") + read_ledger()
    return execute_case


def build_replaced_step_case(variant):
    def execute_case(cluster):
        if not IS_CONTROL:
            cluster.set_flag("trigger")
        for booking in ("outage", "declined"):
            print(cluster.wait_for_result(cluster.submit_booking(booking, detail=variant)))
        return [["card"], ["account"]], [cluster.list_effects("payments", booking) for booking in ("outage", "declined")]
    return execute_case
