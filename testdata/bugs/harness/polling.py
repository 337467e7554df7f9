"""Waits for a condition. All durations are in seconds."""
import time

default_interval = 0.05


def set_default_interval(interval):
    """Many predicates send requests, so the interval is part of the workload of a service's cases."""
    global default_interval
    default_interval = interval


def wait_until(predicate, timeout, interval=None):
    """Returns the first truthy result of predicate, or its last result after timeout."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(default_interval if interval is None else interval)
        if time.monotonic() >= deadline:
            break
    return value


def wait_or_raise(predicate, timeout=30, description="the predicate is truthy"):
    """Like wait_until, but raises TimeoutError after timeout."""
    if value := wait_until(predicate, timeout):
        return value
    raise TimeoutError(f"not reached within timeout={timeout} s: {description}")
