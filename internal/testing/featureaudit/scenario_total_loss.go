package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"
)

// serviceRestore is one "callkernel restore --in-place".
type serviceRestore struct {
	// LossStart is the time of the restored state, and LossEnd that of the loss of the disks.
	LossStart, LossEnd time.Time
	Findings           []finding `json:"calls"`
}

type finding struct {
	Name       string            `json:"finding"`
	CallID     string            `json:"call_id"`
	Method     string            `json:"method"`
	RoutingKey string            `json:"routing_key"`
	Labels     map[string]string `json:"labels"`
}

const (
	findingLostEffect  = "lost_effect"
	findingExtraEffect = "extra_effect"
	findingLostCall    = "lost_call"
	findingInDoubt     = "in_doubt"
)

// runTotalLossScenario loses all disks of calleeService four times.
func runTotalLossScenario(d *driver) {
	createDirectoryArchive(d)
	d.runLosses(d.restoreEndOfArchive, d.restoreEarlierTime, d.restoreFromBackup, d.restoreUnderCallerFaults)
}

// runLosses runs each loss under load, after other faults. It then restores times of each history of the archive.
func (d *driver) runLosses(losses ...func()) {
	d.startServices()
	loadCtx, stopLoad := context.WithCancel(context.Background())
	var intactPeriods []period
	runConcurrently(func() { d.newDepositLoop(100)(loadCtx) }, func() {
		defer stopLoad()
		for _, loseAndRestore := range losses {
			intactPeriods = append(intactPeriods, runPhase(d.loadDuration/6, d.addNodeFaults()...))
			time.Sleep(2 * time.Second)
			loseAndRestore()
			d.waitForReplicas(calleeService)
			d.resolveCallsInDoubt()
			d.requireRestore(time.Now(), time.Now().Add(time.Minute))
		}
	})
	d.waitForOpenCalls()
	for _, p := range intactPeriods {
		d.restoreRandomTimes(p, 4)
	}
	d.requireRestore(time.Now(), time.Now().Add(10*time.Second))
	d.verifyArchive()
	d.recordEffects()
}

// loseAllDisks kills the nodes of service, runs prepare on their empty disks, and starts them.
func (d *driver) loseAllDisks(service string, prepare func()) (lostAt time.Time) {
	d.recordFault(faultTotalLoss, service, func() {
		nodes := d.listNodes(service)
		stopNodes(syscall.SIGKILL, nodes...)
		lostAt = time.Now()
		for _, n := range nodes {
			removeDisk(n)
		}
		prepare()
		for _, n := range nodes {
			d.startNode(n)
		}
	})
	return lostAt
}

func getRestoreArguments(service string, further ...string) []string {
	return append([]string{"restore", "-s", service, "--in-place", "--json"}, further...)
}

func (d *driver) recordServiceRestore(lossStart, lossEnd time.Time, result commandResult) {
	restore := decodeOutput[serviceRestore](result)
	restore.LossStart, restore.LossEnd = lossStart, lossEnd
	appendRecord(d, &d.record.ServiceRestores, restore)
}

// restoreEndOfArchive also has a pause and an open callback in the lost service.
func (d *driver) restoreEndOfArchive() {
	tokens := make(chan string, 16)
	observe := func(r providerRequest) { tokens <- r.Token }
	d.onProviderRequest.Store(&observe)
	r := d.newRequest()
	r.Delay = time.Hour
	settlement, token := d.startLabelledCall(settleMethod, r), <-tokens
	d.requireCommand("pause", exportMethod.String())
	time.Sleep(2500 * time.Millisecond)

	lostAt := d.loseAllDisks(calleeService, func() {})
	d.recordServiceRestore(lostAt, lostAt, d.expectExitCode(promiseRestoreReport, 0, getRestoreArguments(calleeService)...))
	status := d.expectExitCode(promiseRestoreReport, exitProblem, "status")
	d.expectEqual(promiseRestoreReport, "whether the restored service has its pause", true,
		strings.Contains(status.Output, "ledger.export is paused on 6 of 6"))
	d.expectEqual(promiseCallbacks, "the status of a webhook for an abandoned run", http.StatusConflict, d.sendWebhook(r.Key, token, "paid").Status)
	d.repeatCommand("resume", exportMethod.String())
	d.repeatCommand("resolve", settlement.ID, "--state", stateCancelled)
	settlement.IsCancelRequested = true
	d.finishCall(settlement)
}

func (d *driver) restoreEarlierTime() {
	at := time.Now()
	time.Sleep(4 * time.Second)
	lostAt := d.loseAllDisks(calleeService, func() {})
	d.recordServiceRestore(at, lostAt, d.expectExitCode(promiseRestoreReport, 0, getRestoreArguments(calleeService, "--at", formatTimeFlag(at))...))
}

func (d *driver) restoreFromBackup() {
	directory, backup := d.saveBackup()
	time.Sleep(2 * time.Second)
	lostAt := d.loseAllDisks(calleeService, func() {
		runShell(fmt.Sprintf(`mkdir -p data/%[1]s/%[1]s.db.replicas; cp %[2]s/*.db data/%[1]s/%[1]s.db.replicas`,
			d.listNodes(calleeService)[0].Name, directory))
	})
	d.recordServiceRestore(backup.Time, lostAt, d.expectExitCode(promiseRestoreReport, 0, getRestoreArguments(calleeService)...))
}

// restoreUnderCallerFaults also kills the command, and then a node, during the restore.
func (d *driver) restoreUnderCallerFaults() {
	runPhase(6*time.Second, d.newFaultLoop(callerService, nodeFaults...), func(context.Context) {
		time.Sleep(2 * time.Second)
		lostAt := d.loseAllDisks(calleeService, func() {})
		d.runCommandWithTimeout(d.drawDuration(100*time.Millisecond, 3*time.Second), getRestoreArguments(calleeService)...)
		n := drawItem(d, d.listNodes(calleeService)...)
		d.recordFault(faultKill, n.Name, func() { d.injectFault(faultKill, n, 0) })
		d.recordServiceRestore(lostAt, lostAt, d.repeatCommand(getRestoreArguments(calleeService)...))
	})
}

// resolveCallsInDoubt decides each call by its callee's rows, as the manual says. A deposit that is sent again makes its own call in doubt.
func (d *driver) resolveCallsInDoubt() {
	for range 2 {
		d.waitUntil("no call is in doubt", func() bool {
			time.Sleep(500 * time.Millisecond)
			deposits := d.listCallIDs("--state", stateInDoubt, "--method", depositMethod.String())
			notifications := d.listCallIDs("--state", stateInDoubt, "--method", notifyMethod.String())
			receipts := d.findReceipts()
			d.resolveCalls(deposits, receipts)
			d.resolveCalls(notifications, receipts, "--force")
			return len(deposits)+len(notifications) == 0
		})
	}
}

// findReceipts returns the receipt of each deposit and notification that has an effect, by its call id.
func (d *driver) findReceipts() map[string]receipt {
	effects := slices.Concat(queryService[effect](d, calleeService, selectEffectsWithoutInstance),
		queryService[effect](d, callerService, selectEffectsWithoutInstance))
	ids, receipts := map[string]string{}, map[string]receipt{}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, c := range d.record.Calls {
		ids[c.Request.Key] = c.ID
	}
	for _, e := range effects {
		id := ids[e.Key]
		if e.Kind == notifyMethod.String() {
			id = e.Value
		}
		receipts[id] = receipt{e.Instance, e.Sequence, e.Value}
	}
	return receipts
}

// resolveCalls ignores refusals, since its caller lists the calls again.
func (d *driver) resolveCalls(ids []string, receipts map[string]receipt, flags ...string) {
	var unsent []string
	for _, id := range ids {
		if result, hasEffect := receipts[id]; hasEffect {
			response, err := json.Marshal(result)
			requireNoError(err)
			d.runCommand("resolve", id, "--state", stateDone, "--response", string(response))
		} else {
			unsent = append(unsent, id)
		}
	}
	if len(unsent) > 0 {
		d.runCommand(slices.Concat([]string{"resolve", "--state", "pending"}, flags, unsent)...)
	}
}
