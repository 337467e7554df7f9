"""A case ends with a verdict. Any other end of its driver is a harness error."""
import os, time

IS_CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.monotonic()


class HarnessError(Exception):
    """The case has not reached the state that it checks."""


class Verdict(BaseException):
    """Ends the case. It is no Exception, so that a driver cannot catch it by mistake."""

    def __init__(self, has_passed):
        self.has_passed = bool(has_passed)


def log_event(*values):
    print(f"[{time.monotonic() - START_TIME:5.1f} s]", *values)


def require_condition(value, description):
    """Returns value, or raises HarnessError if it is falsy."""
    if not value:
        raise HarnessError(f"precondition failed: {description}")
    return value


def report_verdict(has_passed, expected, actual):
    print(f"expected: {expected}\nactual:   {actual}")
    raise Verdict(has_passed)


def report_result(expected, actual):
    report_verdict(expected == actual, expected, actual)
