package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// archiveListing is one instance in the output of "callkernel archive".
type archiveListing struct {
	Periods []struct{ From, Until time.Time }
}

func (d *driver) verifyArchive() []archiveListing {
	return decodeOutput[[]archiveListing](d.expectExitCode(promiseArchiveErrors, 0, "archive", "-s", calleeService, "--verify", "--json"))
}

// newArchiveScenario returns a scenario that restores random times while the nodes and the archive fail. A retention of 0 selects the default.
func newArchiveScenario(createArchive func(*driver) []archiveFault, retention time.Duration) func(*driver) {
	return func(d *driver) {
		faults := createArchive(d)
		d.settings.ArchiveRetention = retention
		d.startServices()
		start, maxAge := time.Now(), 27*time.Second
		restoreRecentTime := func() {
			at := time.Now().Add(-d.drawDuration(0, min(maxAge, time.Since(start))))
			d.requireRestore(at, at.Add(maxAge))
		}
		load := runPhase(d.loadDuration*3/2, d.addNodeFaults(
			d.newDepositLoop(100), d.newArchiveFaultLoop(faults),
			d.newClosedLoop(2*time.Second, restoreRecentTime),
			newOpenLoop(2*time.Second, func() { d.requireRestore(time.Now(), time.Now().Add(maxAge)) }),
			d.newClosedLoop(10*time.Second, func() {
				directory, _ := d.saveBackup()
				requireNoError(os.RemoveAll(directory))
			}))...)
		d.waitForOpenCalls()
		end := time.Now()
		d.requireRestore(end, end.Add(maxAge))
		d.requireCommand("restore", "-s", calleeService, "--merge", "merged.db")
		merged, damage := readDatabase("merged.db")
		d.expectEqual(promiseCompleteReads, "the damage of the merged file", "", damage)
		d.recordRows(sourceMerge, end, merged)
		listings := d.verifyArchive()
		for _, listing := range listings {
			for index, later := range listing.Periods[1:] {
				appendRecord(d, &d.record.Gaps, period{listing.Periods[index].Until, later.From})
			}
		}
		if retention == 0 {
			d.restoreRandomTimes(load, 40)
			d.expectArchiveRefusals(load)
		} else {
			d.expectEqual(promiseArchiveErrors, "whether an instance's first base copy is pruned", true,
				slices.ContainsFunc(listings, func(l archiveListing) bool { return l.Periods[0].From.After(start) }))
		}
		d.recordEffects()
	}
}

// expectRefusedRestore expects exitCode, and no file.
func (d *driver) expectRefusedRestore(exitCode int, arguments ...string) {
	directory := d.newPath("refused")
	d.expectExitCode(promiseArchiveErrors, exitCode, append([]string{"restore", "-s", calleeService, "--to", directory}, arguments...)...)
	files, _ := filepath.Glob(filepath.Join(directory, "*")) // The pattern is valid.
	d.expectEqual(promiseArchiveErrors, "the files of a refused restore", []string{}, files)
}

func (d *driver) expectArchiveRefusals(load period) {
	d.expectRefusedRestore(exitNotFound, "--at", formatTimeFlag(load.Start.Add(-time.Hour)))
	d.expectRefusedRestore(exitNotFound, "--at", formatTimeFlag(load.End.Add(time.Hour)))
	if d.settings.ArchiveKeyFile != "" {
		d.expectRefusedRestore(exitCredentials, "--archive-key", writeKeyFile("wrong.key"))
		return
	}
	// Two writers can have stored the same commits, so all segments of an instance are damaged.
	runShell(`cp -r archive damaged; find damaged/ledger/*/instances/ledger.1 -path '*/log/*' -type f -exec truncate -s -1 {} +`)
	d.expectRefusedRestore(exitFailure, "--archive", "damaged")
	d.expectExitCode(promiseArchiveErrors, exitProblem, "archive", "-s", calleeService, "--archive", "damaged", "--verify")
	runShell(`find damaged/ledger/*/instances/ledger.1 -path '*/log/*' -type f | sort | tail -n +3 | xargs rm`)
	d.expectRefusedRestore(exitFailure, "--archive", "damaged")
	runShell(`rm -r damaged/ledger/*/instances/ledger.1`)
	d.expectRefusedRestore(exitFailure, "--archive", "damaged")
	runShell(`mv damaged/ledger/* damaged/ledger/0123456789abcdef`)
	d.expectRefusedRestore(exitFailure, "--archive", "damaged")
}

// runGapScenario writes more than the nodes keep for an archive that they cannot reach.
func runGapScenario(d *driver) {
	breakLinks := createDirectoryArchive(d)[0]
	d.startServices()
	before := runPhase(5*time.Second, d.newDepositLoop(50))
	d.requireRestore(time.Now(), time.Now().Add(progressTimeout))
	undo := breakLinks(d.listNodes(calleeService))
	outage := runPhase(25*time.Second, d.newDepositLoop(50), newOpenLoop(50*time.Millisecond, func() {
		r := d.newRequest()
		r.PaddingBytes = 1 << 20
		d.finishCall(d.startCall(depositMethod, r, ""))
	}))
	undo()
	recovery := runPhase(d.loadDuration/3, d.newDepositLoop(50), d.newFaultLoop(calleeService, faultKill, faultFreeze))
	d.requireRestore(time.Now(), time.Now().Add(time.Minute))
	after := runPhase(5*time.Second, d.newDepositLoop(50), func(context.Context) {
		d.expectEqual(promiseArchiveErrors, "whether status reports a gap", true,
			strings.Contains(d.runCommand("status", "-s", calleeService).Output, "gap"))
	})
	d.expectEqual(promiseArchiveErrors, "whether an instance has a gap", true,
		slices.ContainsFunc(d.verifyArchive(), func(l archiveListing) bool { return len(l.Periods) > 1 }))
	d.restoreRandomTimes(before, 2)
	d.restoreRandomTimes(after, 2)
	for range 6 {
		at, directory := outage.Start.Add(d.drawDuration(0, recovery.End.Sub(outage.Start))), d.newPath("restore")
		if _, refusal := d.restoreFiles(at, directory); refusal != "" {
			d.expectExitCode(promiseArchiveErrors, 0, "restore", "-s", calleeService, "--at", formatTimeFlag(at), "--to", directory, "--allow-earlier")
			d.recordFiles(sourceEarlierRestore, at, directory)
		}
		requireNoError(os.RemoveAll(directory))
	}
	d.waitForOpenCalls()
	d.recordEffects()
}

// runNewReplicaScenario replaces each disk in turn during a short outage of the archive.
func runNewReplicaScenario(d *driver) {
	breakLinks := createDirectoryArchive(d)[0]
	d.startServices()
	nodes := d.listNodes(calleeService)
	before := runPhase(3*time.Second, d.newDepositLoop(50))
	d.requireRestore(time.Now(), time.Now().Add(progressTimeout))
	outage := runPhase(6*time.Second, d.newDepositLoop(50), func(ctx context.Context) {
		d.recordFault(faultArchive, calleeService, func() {
			defer breakLinks(nodes)()
			for _, n := range nodes {
				d.recordFault(faultDiskLoss, n.Name, func() { d.injectFault(faultDiskLoss, n, time.Second) })
				time.Sleep(time.Second)
				d.waitForReplicas(calleeService)
			}
			<-ctx.Done()
		})
	})
	time.Sleep(5 * time.Second) // The base copies follow.
	after := runPhase(3*time.Second, d.newDepositLoop(50))
	for _, p := range []period{before, outage, after} {
		d.restoreRandomTimes(p, 3)
	}
	d.waitForOpenCalls()
	d.recordEffects()
}

// runFrozenWriterScenario wakes a former leader, which alone can write the archive and does not hear of its successor. A time of
// its freeze must be refused or complete.
func runFrozenWriterScenario(d *driver) {
	breakLinks := createDirectoryArchive(d)[0]
	d.startServices()
	nodes := d.listNodes(calleeService)
	runPhase(5*time.Second, d.newDepositLoop(100)) // The instances spread over the nodes.
	d.requireRestore(time.Now(), time.Now().Add(progressTimeout))
	undo, heal := breakLinks(nodes[1:]), func() {}
	freeze := runPhase(4*time.Second, d.newDepositLoop(100), func(ctx context.Context) {
		d.recordFault(faultFreeze, nodes[0].Name, func() {
			requireNoError(nodes[0].process.Signal(syscall.SIGSTOP))
			heal = dropPackets(nodes[0], d.nodes, true)
			<-ctx.Done()
			requireNoError(nodes[0].process.Signal(syscall.SIGCONT))
		})
	})
	time.Sleep(2500 * time.Millisecond) // The former leader stores its marks.
	var restores []func()
	for _, name := range d.record.Instances {
		restores = append(restores, func() { d.recordSingleRestore(name, freeze.End.Add(-200*time.Millisecond)) })
	}
	runConcurrently(restores...)
	heal()
	undo()
	d.requireRestore(time.Now(), time.Now().Add(progressTimeout))
	d.restoreRandomTimes(freeze, 3)
	d.waitForOpenCalls()
	d.recordEffects()
}
