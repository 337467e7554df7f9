package main

import (
	"context"
	"strings"
	"syscall"
	"time"
)

// pause lasts from the success of "callkernel pause --wait" to the start of the first "callkernel resume".
type pause struct {
	period
	// Name is a service or a method.
	Name string
}

// newProviderLoop returns a load of methods with a rate limit, with steps, sleeps, retries and cancels, and of one with a concurrency limit.
func (d *driver) newProviderLoop(callsPerSecond time.Duration) func(context.Context) {
	return newOpenLoop(time.Second/callsPerSecond, func() {
		r, m := d.newRequest(), drawItem(d, chargeMethod, chargeMethod, refundMethod, exportMethod)
		r.Delay = drawItem(d, 0, 0, 20*time.Millisecond)
		if d.drawIndex(10) == 0 {
			r.FailsUntil = time.Now().Add(200 * time.Millisecond)
		}
		c := d.startCall(m, r, "")
		if d.drawIndex(10) == 0 {
			time.Sleep(d.drawDuration(0, time.Second))
			d.cancelCall(c)
		}
		d.finishCall(c)
	})
}

func runPauseScenario(d *driver) {
	d.settings.RateLimit, d.settings.RatePeriod = 100, time.Second
	d.startServices()
	d.runRatePhase(loadFaults, func() {
		runPhase(d.loadDuration, d.addNodeFaults(d.newDepositLoop(30), d.newProviderLoop(40), d.newClosedLoop(5*time.Second, func() {
			d.runPaused(drawItem(d, calleeService, chargeMethod.String()), func() { time.Sleep(d.drawDuration(0, 5*time.Second)) })
		}))...)
		runPhase(5*time.Second, d.newProviderLoop(40), func(context.Context) { d.runPaused(calleeService, func() { d.restartInTurn(calleeService) }) })
	})
	d.waitForOpenCalls()
	d.recordEffects()
}

// runPaused runs task during a pause, in which a cancel and a deadline must each end a call.
func (d *driver) runPaused(name string, task func()) {
	start := d.repeatCommand("pause", name, "--wait", "10s").End
	cancelled, expired := d.startCall(chargeMethod, d.newRequest(), ""), d.startCall(chargeMethod, d.newRequest(), "timeout=500ms")
	expired.IsCancelRequested = true
	task()
	d.cancelCall(cancelled)
	for _, c := range []*call{cancelled, expired} {
		d.expectEqual(promisePause, "the state of "+c.ID+" after a cancel or a deadline in a pause", stateCancelled, d.finishCall(c).Outcome.State)
	}
	appendRecord(d, &d.record.Pauses, pause{period{start, time.Now()}, name})
	d.repeatCommand("resume", name)
}

// runRetireScenario replaces a lost single copy during a pause, while calls wait for it.
func runRetireScenario(d *driver) {
	d.startServices()
	d.callEveryInstance(broadcastMethod, "before-loss")
	lost := drawItem(d, d.listNodes(calleeService)...)
	d.record.Broadcasts = nil // One of its effects is lost.
	start := d.repeatCommand("pause", calleeService, "--wait", "10s").End
	stopNodes(syscall.SIGKILL, lost)
	removeDisk(lost)
	time.Sleep(2 * time.Second) // No further call is bound to the lost database.
	runPhase(3*time.Second, newOpenLoop(10*time.Millisecond, func() {
		r := d.newRequest()
		r.Account = r.Key
		d.finishCall(d.startCall(refundMethod, r, ""))
	}), func(ctx context.Context) {
		<-ctx.Done()
		d.startNode(lost)
		d.waitUntil("the successor exists", func() bool {
			result := d.runCommand("retire", lost.Name, "--yes")
			return result.ExitCode == 0 && !strings.Contains(result.Error, "repeat this command")
		})
		d.waitForReplicas(calleeService)
		time.Sleep(3 * time.Second)
		appendRecord(d, &d.record.Pauses, pause{period{start, time.Now()}, calleeService})
		d.expectEqual(promisePause, "whether the successor has the pause", true, strings.Contains(d.runCommand("status").Output, "paused on 3 of 3"))
		d.repeatCommand("resume", calleeService)
	})
	d.recordEffects()
}

// runOldFormatsScenario runs a rate limit and an archive on the old formats, and through the rollout that raises those.
func runOldFormatsScenario(d *driver) {
	createDirectoryArchive(d)
	d.settings.KeepOldFormats, d.settings.RateLimit, d.settings.RatePeriod = true, 100, time.Second
	d.startServices()
	start := time.Now()
	d.runRatePhase(loadFaults, func() {
		runPhase(d.loadDuration/3, d.addNodeFaults(d.newDepositLoop(50), d.newProviderLoop(50))...)
		d.expectExitCode(promiseOldFormats, exitInvalid, "pause", calleeService)
		d.expectExitCode(promiseOldFormats, exitInvalid, "purge", "--label", accountLabel+"=account-0", "--yes")
		d.settings.KeepOldFormats = false
		runPhase(d.loadDuration/3, d.newDepositLoop(50), d.newProviderLoop(80), func(context.Context) {
			d.restartInTurn(calleeService)
			d.restartInTurn(callerService)
			d.runPaused(calleeService, func() {})
		})
	})
	d.waitForOpenCalls()
	d.restoreRandomTimes(period{start, time.Now()}, 20)
	d.recordEffects()
}
