package main

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// loadKind says which figures a phase must reach. The limit itself holds in all.
type loadKind string

const (
	loadSteady  loadKind = "no faults"
	loadKills   loadKind = "kills"
	loadFaults  loadKind = "all faults"
	loadTenants loadKind = "bursts of tenants"
)

type ratePhase struct {
	period
	Load       loadKind
	Limit      int
	RatePeriod time.Duration
}

type probeKind string

const (
	probeUrgent probeKind = "an urgent call"
	probeTenant probeKind = "another tenant's call"
	hotAccount            = "hot"
)

// runRatePhase records the time of task with the limit that the nodes have at its start.
func (d *driver) runRatePhase(load loadKind, task func()) {
	phase := ratePhase{period{Start: time.Now()}, load, d.settings.RateLimit, d.settings.RatePeriod}
	task()
	phase.End = time.Now()
	appendRecord(d, &d.record.RatePhases, phase)
}

// enqueueBacklog makes count calls of one tenant in ten transactions. With an empty account, they are spread over all instances.
func (d *driver) enqueueBacklog(enqueue *method, count int, account string, delay time.Duration) {
	for range 10 {
		r := d.newRequest()
		r.Count, r.Text, r.Delay = count/10, account, delay
		d.finishCall(d.startCall(enqueue, r, ""))
	}
}

// runProbe makes a call to the hot instance that should overtake its backlog.
func (d *driver) runProbe(m *method, kind probeKind) {
	r := d.newRequest()
	r.Account = hotAccount
	c := d.startCall(m, r, map[probeKind]string{probeUrgent: "priority=1&fairness_key=" + backlogTenant, probeTenant: "fairness_key=" + r.Key}[kind])
	c.Probe = kind
	d.finishCall(c)
}

func (d *driver) newProbeLoop() func(context.Context) {
	return newOpenLoop(150*time.Millisecond, func() { d.runProbe(chargeMethod, drawItem(d, probeUrgent, probeTenant)) })
}

// newBacklogScenario returns a scenario that measures a limit of 100 per second behind 100,000 calls of one tenant, first without faults.
// They have account as their routing key, or are spread over all instances if that is empty.
func newBacklogScenario(account string) func(*driver) {
	return func(d *driver) {
		d.settings.RateLimit, d.settings.RatePeriod = 100, time.Second
		d.record.HasHotInstance = account != ""
		d.startServices()
		d.enqueueBacklog(enqueueChargesMethod, 100_000, account, 0)
		time.Sleep(10 * time.Second) // The instances spread over the nodes, and a hot one borrows the others' shares.
		d.runRatePhase(loadSteady, func() { runPhase(d.loadDuration/2, d.newProbeLoop()) })
		d.runRatePhase(loadKills, func() {
			runPhase(d.loadDuration, d.newProbeLoop(), d.newFaultLoop(callerService, faultKill), d.newFaultLoop(calleeService, faultKill))
		})
		d.recordEffects()
	}
}

// runRateFaultScenario keeps a limit saturated through all faults, and through a rollout that lowers it.
func runRateFaultScenario(d *driver) {
	d.settings.RateLimit, d.settings.RatePeriod = 100, time.Second
	d.startServices()
	d.runRatePhase(loadFaults, func() {
		d.enqueueBacklog(enqueueChargesMethod, 10_000, hotAccount, 0)
		d.enqueueBacklog(enqueueChargesMethod, 10_000, "", 300*time.Millisecond)
		runPhase(d.loadDuration, d.addNodeFaults(d.newProbeLoop())...)
		d.settings.RateLimit = 40
		d.restartInTurn(calleeService)
		time.Sleep(d.settings.RatePeriod)
	})
	d.runRatePhase(loadFaults, func() { runPhase(d.loadDuration/3, d.addNodeFaults()...) })
	d.recordEffects()
}

// runTenantScenario sends bursts of new tenants behind backlogs, at a low rate limit and at concurrency slots.
func runTenantScenario(d *driver) {
	d.settings.RateLimit, d.settings.RatePeriod = 32, time.Second
	d.startServices()
	d.enqueueBacklog(enqueueChargesMethod, 10_000, "", 0)
	d.enqueueBacklog(enqueueExportsMethod, 10_000, hotAccount, 200*time.Millisecond)
	time.Sleep(5 * time.Second)
	d.runRatePhase(loadTenants, func() { runPhase(d.loadDuration/2, d.newBurstLoop(chargeMethod, 10), d.newBurstLoop(exportMethod, 10)) })
	d.recordEffects()
}

// newBurstLoop returns a task that makes an urgent call and the calls of tenantCount new tenants at once.
func (d *driver) newBurstLoop(m *method, tenantCount int) func(context.Context) {
	return d.newClosedLoop(3*time.Second, func() {
		probes := slices.Repeat([]func(){func() { d.runProbe(m, probeTenant) }}, tenantCount)
		runConcurrently(append(probes, func() { d.runProbe(m, probeUrgent) })...)
	})
}

// runSlowRateScenario has a period that outlasts each fault, so the used permits must too. That includes the loss of all disks.
func runSlowRateScenario(d *driver) {
	createDirectoryArchive(d)
	d.settings.RateLimit, d.settings.RatePeriod = 20, 10*time.Second
	d.startServices()
	d.enqueueBacklog(enqueueChargesMethod, 1000, "", 0)
	d.runRatePhase(loadTenants, func() {
		time.Sleep(d.settings.RatePeriod)
		runPhase(d.loadDuration/3, d.newBurstLoop(chargeMethod, 8))
	})
	d.recordEffects()
	d.runRatePhase(loadFaults, func() {
		runPhase(d.loadDuration, d.addNodeFaults()...)
		time.Sleep(d.settings.RatePeriod)
		d.loseAllDisks(calleeService, func() {})
		d.requireCommand(getRestoreArguments(calleeService)...)
		time.Sleep(3 * d.settings.RatePeriod)
	})
}

func (p ratePhase) String() string {
	return fmt.Sprintf("%s, %d per %v", p.Load, p.Limit, p.RatePeriod)
}
