# Rollouts on Kubernetes

**Problem.** The manual said that readiness stops a StatefulSet's rollout. The controller's source (`stateful_set_control.go`) shows otherwise for the `Parallel` policy, which
the nodes need: it deletes the highest outdated ordinal, waits only for higher ones, and bypasses the disruption budget. On the control plane of Kubernetes 1.34.3, a
`RollingUpdate` that started while `docks-0` was down terminated `docks-2`, and all 12 instances lost their majority.

| Option | Result |
|---|---|
| `OrderedReady` | After a stop of all pods, the first never becomes ready without the others. Not tried |
| The gate `MaxUnavailableStatefulSet` | Its code counts every unavailable pod, but a user of a managed cluster cannot choose gates. Not tried |
| One check before a `RollingUpdate` | Misses a pod that fails during the rollout |
| `OnDelete`, and wait until `callkernel status` exits with 0 | Blocks the deploy that would fix a suspended run, and never replaces a pod that is down because of its template |
| **`OnDelete`, and count each instance's copies without the pod** | Chosen: `examples/kubernetes/rollout.sh`. The same check removes one pod at a time in a scale-down |

**What the count alone misses.** A terminating pod is a current voter for up to 330 s, so the script waits for it. A release that votes but cannot run an instance has all its copies, so the
script also waits for readiness. The first version let any outdated pod go that was not ready. But one healthy pod reports a missing copy for the whole service, so a faulty release could
have spread to it. While an updated pod is not ready, only pods that no leader hears may now go.

**The operator's pod.** `init` needs an operator's certificate, and the pods' DNS names resolve only inside the cluster. A Deployment that runs `callkernel ui` provides both, needs no shell in the image,
and serves the status page through `kubectl port-forward`.

**Tests.** `examples/kubernetes` runs the script against a stand-in for kubectl, on processes. While each deleted pod is gone, every instance must commit a call. The tests take 27 s on 3 cores.
Five edits that each remove one rule of the script fail them. The one that scales down at once passed at first, because the two removed pods happened to leave every majority intact, so the stand-in now
also refuses two terminating pods.

Both documented procedures were run once against the real API server, controller manager, scheduler and kubectl of 1.34.3. A script replaced the kubelet, DNS and `kubectl exec`, and ran each pod as a process in a
network namespace. So images, volume mounts, the timing of probes and `port-forward` were not tested.

**Cost.** A script of 118 lines that needs `jq`, and one Deployment. `kubectl rollout status` does not support `OnDelete`.
