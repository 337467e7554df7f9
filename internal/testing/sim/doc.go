// Package sim runs the test application on production kernels in a simulated cluster, and checks the
// history. A seed selects the topology, the workload, the limits, the faults and the interleaving.
// docs/testing.md describes its use, and the comment on each [Scenario] variable what that covers.
//
// # What a seed selects
//
// By default, a seed has 1 to 6 instances of 1 to 3 services. About half of the limits are shrunk, so that a few dozen calls fill a window,
// batch, segment or WAL. Each kind of fault gets a random weight, often zero, and starts at random times, before and after commits, during
// syncs and after sends:
//
//   - Messages are lost, delayed, duplicated, reordered or replayed after GC. Links are partitioned one way, or reset.
//   - Processes are slowed, killed, paused or restarted, lose power, or have their clocks stepped by up to 30 days.
//   - Disks are slow or full, or fail a sync after writing any part of it. A power loss keeps any subset of the unsynced 512-byte sectors.
//   - Deploys are rolled out and back, instances are added, drained and removed, and directories are reloaded at different times.
//
// Every scenario with kernels creates its services with init, which it repeats under its faults. The simulated operators of
// scenario_operator.go act only on the readiness probe, the result of Shutdown and the status.
//
// # What is checked
//
//  1. Throughout, no kernel may panic, spin, or stop without an injected disk error. In each cycle, every changed record must have its
//     saved value, memory must equal what a restart would load, and each component's invariants must hold.
//  2. When the load ends, the checker compares all observations with the application's rows, for G1 to G8, hooks, routing, ordering and
//     idempotency.
//  3. A random subset of the instances is healed, and the calls within it must finish.
//  4. Everything is healed. Every call, run, timer and hook must end, and every result must be acknowledged.
//  5. Retention passes, one instance restarts, and all captured messages are replayed.
//  6. All machines lose power. The checker runs again, each database must pass integrity_check, and no record, payload, step, key, task or
//     connection may remain.
//
// A run of as many seeds as CI has for its scenario also fails if it never reached one of the scenario's faults or rare paths.
//
// A monitor checks G10 and G11 for each replicated service, without the library's statistics. It commits markers, and searches the
// simulated disks for them. Each commit must read the previous marker. A majority must keep each marker after a deletion that the library
// has allowed, and every copy must have it at the end and whenever the library reports a healthy service. While a majority runs, there must
// be a commit within 2 s and one of the monitor's within 10 s, and at most 8 moves between two changes of the environment. The scenario
// operator and the single faults of failover allow 5 s around a broken link or a lost disk. Elsewhere those bounds end with the first
// fault that is not a crash, and need latencies of at most 50 ms.
//
// One seed of overload-3000 needs about 10 GiB, and one of backlog-3000 about 15 GiB.
//
// # Extending it
//
//   - A fault is a function and a line in ListFaults, in cluster/faults.go.
//   - A change of the deployment goes into operations in operations.go, and an operator's task into procedures in scenario_operator.go.
//   - A scenario is a file like scenario_faults.go, and a line in scenarios.
//   - A rare path is an event in internal/protocol/events.go, with its name in requiredCounters.
//   - A regression test is a script in regression_test.go, since a bare seed selects another run after any change of the kernel.
//   - A mutation in the directory mutation names a function, a fragment of it, and the scenario or test that must detect it. If you change
//     that fragment, the tests of that package say which mutation to update.
package sim
