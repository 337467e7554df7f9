"""The harness of the reproductions. docs/testing.md describes how to run a case and how to add one."""
from harness.polling import wait_or_raise, wait_until
from harness.verdict import IS_CONTROL, HarnessError, log_event, report_result, report_verdict, require_condition

__all__ = ["IS_CONTROL", "HarnessError", "log_event", "report_result", "report_verdict", "require_condition", "wait_or_raise", "wait_until"]
