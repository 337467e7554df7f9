package freight

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel/examples/freight/platform"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	// minNodesPerService applies with one copy. Otherwise a service has a node for each replica.
	minNodesPerService = 2
	pollInterval       = 10 * time.Millisecond
	// idleConfirmation is how long all nodes must report no work, since their samples are not simultaneous.
	idleConfirmation = 10 * sampleInterval
)

// services starts with the one that serves the HTTP API.
var services = []string{"booking", "trucks", "payments", "docks"}

// member is a node or the provider, across its restarts.
type member struct {
	spec    childSpec
	service string
	process *process.Process
	// samples holds the latest sample of each process, oldest process first.
	samples []*atomic.Pointer[sample]
}

// fleet is the platform's processes. One goroutine at a time uses it.
type fleet struct {
	group process.Group
	// members holds the nodes in the order of services, and then the provider.
	members      []*member
	apiAddresses []string
	releasePorts []func()
	// slowestStart is the longest time from the launch of a node until its replicas had a leader.
	slowestStart time.Duration
	// databasePaths maps each instance to its file on the node that ran it last.
	databasePaths map[string]string
}

func (f *fleet) listNodes() []*member { return f.members[:len(f.members)-1] }

// deploy writes the directory and the certificates, and starts every member.
func (f *fleet) deploy(ctx context.Context, layout deployment.Layout, seed uint64, replicaCount int) error {
	f.databasePaths = make(map[string]string)
	nodesPerService := max(minNodesPerService, replicaCount)
	var instances []directory.Instance
	var settings []directory.Service
	for _, service := range services {
		settings = append(settings, directory.Service{Name: service, Replicas: replicaCount})
		for index := range nodesPerService {
			instances = append(instances, directory.Instance{Name: fmt.Sprint(service, "-", index+1), Service: service})
		}
	}
	instances, release, err := layout.WriteLocal(instances)
	if err != nil {
		return err
	}
	f.releasePorts = append(f.releasePorts, release)
	if err := layout.WriteDirectory(instances, settings); err != nil {
		return err
	}
	addresses, release, err := loopback.ReserveAddresses(1 + nodesPerService)
	if err != nil {
		return err
	}
	f.releasePorts, f.apiAddresses = append(f.releasePorts, release), addresses[1:]
	if err := os.Mkdir(layout.InstanceFile(providerName, ""), 0o700); err != nil {
		return err
	}

	for index, instance := range append(instances, directory.Instance{Name: providerName, Service: providerName}) {
		f.members = append(f.members, &member{service: instance.Service, spec: childSpec{
			Name: instance.Name, Layout: layout, Seed: seed<<32 + uint64(index)<<16,
			Addresses: platform.Addresses{Provider: addresses[0], BookingAPI: f.apiAddresses[index%nodesPerService]},
		}})
		if err := f.startMember(f.members[index]); err != nil {
			return err
		}
	}
	return f.waitUntilIdle(ctx)
}

func (f *fleet) startMember(m *member) error {
	m.spec.Seed++
	encodedSpec, err := json.Marshal(m.spec)
	if err != nil {
		return err
	}
	latest := new(atomic.Pointer[sample])
	latest.Store(new(sample))
	m.samples = append(m.samples, latest)
	m.process, err = f.group.StartWithLog(process.Spec{
		Host: m.spec.Name,
		Args: []string{ChildCommand, string(encodedSpec)}, Stdout: process.NewJSONLineWriter(latest.Store),
	}, m.getLogPath())
	return err
}

func (m *member) getLogPath() string { return m.spec.Layout.InstanceFile(m.spec.Name, "stderr.log") }

// describeExit returns an error with the exit status and the end of the log of an exited process.
func (m *member) describeExit() error {
	log, err := os.ReadFile(m.getLogPath())
	return errors.Join(fmt.Errorf("%s exited unexpectedly; its log ends with:\n%s", m.spec.Name, log[max(0, len(log)-4096):]), m.process.Wait(), err)
}

// checkProcesses returns an error if a process has exited. No restart is in progress meanwhile.
func (f *fleet) checkProcesses() error {
	for _, m := range f.members {
		select {
		case <-m.process.Done():
			return m.describeExit()
		default:
		}
	}
	return nil
}

// restartMember ends the process of m by SIGTERM or SIGKILL, starts another after downtime, and waits
// until that has joined its groups.
func (f *fleet) restartMember(ctx context.Context, m *member, isGraceful bool, downtime time.Duration) error {
	if err := f.checkProcesses(); err != nil {
		return err
	}
	if !isGraceful {
		m.process.Kill()
	} else if m.process.Terminate(ctx) != nil {
		return cmp.Or(context.Cause(ctx), m.describeExit())
	}
	process.Sleep(ctx, downtime)
	launchTime := time.Now()
	if err := f.startMember(m); err != nil || m.service == providerName {
		return err
	}
	err := f.waitUntil(ctx, "the restart of "+m.spec.Name, func() bool { return m.getSample().IsStarted })
	f.slowestStart = max(f.slowestStart, time.Since(launchTime))
	return err
}

// pauseMember stops the process of m for duration, in which its instances move. Its handlers then continue unaware.
func (f *fleet) pauseMember(ctx context.Context, m *member, duration time.Duration) error {
	m.process.Pause()
	defer m.process.Resume()
	process.Sleep(ctx, duration)
	return errors.Join(ctx.Err(), f.checkProcesses())
}

// drainAndStop waits for the last compensation, and then shuts every node down.
func (f *fleet) drainAndStop(ctx context.Context) error {
	if err := f.waitUntilIdle(ctx); err != nil {
		return err
	}
	for _, m := range f.listNodes() {
		m.process.SendSignal(syscall.SIGTERM)
	}
	defer context.AfterFunc(ctx, f.group.Close)()
	for _, m := range f.listNodes() {
		if m.process.Wait() != nil {
			return m.describeExit()
		}
	}
	return nil
}

func (m *member) getSample() *sample { return m.samples[len(m.samples)-1].Load() }

// waitUntilIdle waits until every instance runs, with current replicas and without work.
func (f *fleet) waitUntilIdle(ctx context.Context) error {
	lastBusy := time.Now()
	return f.waitUntil(ctx, "idle instances", func() bool {
		if runningCount, openWork := f.locateInstances(); openWork > 0 || runningCount != len(f.listNodes()) {
			lastBusy = time.Now()
		}
		return time.Since(lastBusy) >= idleConfirmation
	})
}

// locateInstances updates databasePaths from the latest samples, and returns their totals.
func (f *fleet) locateInstances() (runningCount, openWork int) {
	for _, m := range f.listNodes() {
		latest := m.getSample()
		runningCount, openWork = runningCount+len(latest.DatabasePaths), openWork+latest.OpenWork
		maps.Copy(f.databasePaths, latest.DatabasePaths)
	}
	return runningCount, openWork
}

func (f *fleet) waitUntil(ctx context.Context, description string, condition func() bool) error {
	for ; !condition(); time.Sleep(pollInterval) {
		if err := errors.Join(context.Cause(ctx), f.checkProcesses()); err != nil {
			return fmt.Errorf("wait for %s: %w", description, err)
		}
	}
	return nil
}

// sumCounters lacks what each killed process counted after its last sample.
func (f *fleet) sumCounters() (total counters) {
	for _, m := range f.members {
		for _, latest := range m.samples {
			total.add(latest.Load().Counters)
		}
	}
	return total
}

func (f *fleet) close() {
	f.group.Close()
	for _, release := range f.releasePorts {
		release()
	}
}
