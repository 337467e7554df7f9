"""A client load with a checker. Each request has an idempotency key, and is repeated until it is confirmed."""
import collections, concurrent.futures, itertools, random, threading, time, zlib

from harness import log_event, wait_until
from harness.services.scripted import build_child_step, count_effects, find_leader, instances_by_service, list_nodes, nodes, run_cli, select_rows

class Load:
    def __init__(self, caller_service="front", uses_submit=True, uses_signals=True, thread_count=6, interval=0.03, max_sleep_ms=8000, token_prefix="t"):
        self.caller_service, self.uses_submit, self.uses_signals, self.interval, self.max_sleep_ms = caller_service, uses_submit, uses_signals, interval, max_sleep_ms
        self.token_prefix = token_prefix
        self.calls, self.timers, self.actions, self.violations = {}, {}, collections.deque(), collections.defaultdict(list)
        self.error_counts, self.counter, self.stop_event = collections.Counter(), itertools.count(), threading.Event()
        self.threads = [threading.Thread(target=self.generate_calls, daemon=True) for _ in range(thread_count)]
        [thread.start() for thread in self.threads]

    def send_request(self, token, operation, timeout=60, **fields):
        """Repeats the request until it has a definite answer."""
        deadline, instances = time.monotonic() + timeout, instances_by_service[self.caller_service]
        while True:
            instance = "" if self.uses_submit else instances[zlib.crc32(token.encode()) % len(instances)]
            node = find_leader(instance) if instance else nodes[random.choice(list_nodes(self.caller_service))]
            result = node.send_command(operation, 2, instance=instance, **fields) if node else {"error": "no leader", "code": "no_response"}
            if "value" in result or result["code"] in ("idempotency_conflict", "call_finished", "unknown_call", "expired", "in_doubt") or time.monotonic() > deadline:
                return result
            self.error_counts[result["code"] or result["error"][:60]] += 1
            time.sleep(0.1)

    def submit_call(self, token, call):
        result = self.send_request(token, "call", **call["fields"])
        if "value" not in result:
            self.violations["submit_refused"].append((token, result))
        elif call.setdefault("id", result["value"][0]) != result["value"][0]:
            self.violations["second_call_id"].append((token, call["id"], result))

    def send_signal(self, token, call, index):
        result = self.send_request(token, "signal", call_id=call["id"], idempotency_key=f"signal-{index}", requests=[{"token": f"{token}/{index}", "padding": "<&>"}])
        if "value" in result:
            call.setdefault("signals", set()).add(index)
        elif result["code"] not in ("call_finished", "in_doubt") or index in call.get("signals", ()):
            self.violations["signal_refused"].append((token, result))

    def read_status(self, token, call):
        previous, result = call.get("status"), self.send_request(token, "status", call_id=call["id"])
        if "value" not in result:
            return self.violations["status_refused"].append((token, result))
        status = call["status"] = result["value"]
        if previous and (status["revision"] < previous["revision"] or previous["state"] in ("done", "failed", "cancelled") and previous["state"] != status["state"]):
            self.violations["status_regressed"].append((token, previous, status))

    def generate_calls(self):
        while not self.stop_event.wait(self.interval):
            token, kind = f"{self.token_prefix}{next(self.counter)}", random.choice(["short", "short", "delayed", "ordered", "flow", "flow", "cancelled", "failed", "timer"])
            request, fields = {"token": token, "padding": "é<" * random.choice([0, 0, 5, 900])}, {"method": "booking.charge"}
            if kind == "timer":
                instance = random.choice(instances_by_service["booking"])
                if node := find_leader(instance):
                    self.timers[token] = "value" in node.send_command("timer", 2, instance=instance, requests=[request], delay_ms=random.randrange(self.max_sleep_ms))
                continue
            if kind in ("flow", "cancelled", "failed"):
                fields["method"], request["steps"] = "booking.flow", [
                    {"kind": "do", "name": "quote", "request": {"token": token}}, build_child_step("hold", "payments.hold", token),
                    {"kind": "sleep", "name": "sleep", "duration_ms": random.randrange(1, self.max_sleep_ms)},
                    *({"kind": "signal", "name": f"signal-{index}"} for index in range(2 * self.uses_signals)),
                    build_child_step("charge", "payments.charge", token, "card" if kind == "failed" else "")]
            fields.update({"delayed": {"delay_ms": random.randrange(1, self.max_sleep_ms)}, "ordered": {"ordering_key": "queue"}}.get(kind, {}))
            call = self.calls[token] = {"kind": kind, "fields": {**fields, "requests": [request], "idempotency_key": "key-", "labels": {"kind": kind}}}
            self.submit_call(token, call)
            if "id" in call:
                if "steps" in request and self.uses_signals:
                    self.send_signal(token, call, 0)
                self.actions.append((time.monotonic() + self.max_sleep_ms / 1200, token))
            while self.execute_action(time.monotonic()):
                pass

    def execute_action(self, now):
        try:
            if self.actions[0][0] > now:
                return False
            token = self.actions.popleft()[1]
        except IndexError:
            return False
        call = self.calls[token]
        self.submit_call(token, call), self.read_status(token, call)
        if call["kind"] == "cancelled":
            self.send_request(token, "cancel", call_id=call["id"])
        if call["fields"]["method"] == "booking.flow" and self.uses_signals:
            self.send_signal(token, call, 0), self.send_signal(token, call, 1)
        return True

    def stop_load(self):
        self.stop_event.set(), [thread.join() for thread in self.threads]

    def finish_calls(self, timeout=60):
        self.stop_load()
        while self.execute_action(float("inf")):
            pass
        time.sleep(self.max_sleep_ms / 1000)
        return wait_until(lambda: (result := run_cli("calls", "list", "--state", "pending,running", "--ids")).returncode == 0 and not result.stdout.strip(), timeout, 1)

    def check_calls(self):
        """Returns the number of violations by kind."""
        if not self.finish_calls():
            run_cli("calls", "list", is_printed=True), run_cli("status", is_printed=True)
        def repeat_requests(token):
            if "id" in (call := self.calls[token]):
                self.submit_call(token, call), self.read_status(token, call), [self.send_signal(token, call, index) for index in list(call.get("signals", ()))]
        list(concurrent.futures.ThreadPoolExecutor(6).map(repeat_requests, list(self.calls)))
        booking, payments = count_effects("booking"), count_effects("payments")
        results = collections.Counter(select_rows(self.caller_service, "SELECT call_id, state FROM results"))
        for token, call in self.calls.items():
            state, is_flow = call.get("status", {}).get("state"), call["fields"]["method"] == "booking.flow"
            is_done = state == "done"
            hold_count, refund_count, charge_count = (payments[f"{method}:{token}"] for method in ("hold", "refund", "charge"))
            for name, is_correct in {
                "state": is_done or state == call["kind"], "on_result": results[call.get("id"), state] == 1,
                "effect": booking[("flow:" if is_flow else "charge:") + token] == is_done,
                "children": not is_flow or hold_count <= 1 and hold_count - refund_count == is_done and is_done <= charge_count <= 1,
                "signals": not (is_flow and self.uses_signals) or booking[f"signal:{token}/0"] == booking[f"signal:{token}/1"] == is_done,
            }.items():
                if not is_correct:
                    self.violations[name].append((token, call["kind"], call.get("id"), call.get("status"), hold_count, refund_count, charge_count))
        for token, is_confirmed in self.timers.items():
            if not is_confirmed <= booking["timer:" + token] <= 1:
                self.violations["timer"].append(token)
        log_event("calls:", dict(collections.Counter(call.get("status", {}).get("state") for call in self.calls.values())), "timers:", len(self.timers), "retried errors:", dict(self.error_counts))
        for name, entries in self.violations.items():
            print(name, len(entries), entries[:3])
        return {name: len(entries) for name, entries in self.violations.items()}
