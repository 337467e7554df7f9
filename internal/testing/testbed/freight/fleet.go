package freight

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/examples/freight/platform"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	instancesPerService = 2
	pollInterval        = 10 * time.Millisecond
)

// services lists callers before their callees, which is the order of a drain.
var services = []string{"booking", "trucks", "payments", "docks"}

// member is an instance or the provider, across its restarts.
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
	// members holds the instances in the order of services, and then the provider.
	members      []*member
	apiAddresses []string
	releasePorts []func()
	// slowestStart is the longest time from the launch of an instance until it served calls.
	slowestStart time.Duration
}

func (f *fleet) listInstances() []*member { return f.members[:len(f.members)-1] }

// deploy writes the directory and the certificates, and starts every member.
func (f *fleet) deploy(ctx context.Context, layout deployment.Layout, seed uint64) error {
	var instances []directory.Instance
	for _, service := range services {
		for index := range instancesPerService {
			instances = append(instances, directory.Instance{Name: fmt.Sprint(service, "-", index+1), Service: service})
		}
	}
	_, release, err := layout.WriteLocal(instances)
	if err != nil {
		return err
	}
	f.releasePorts = append(f.releasePorts, release)
	addresses, release, err := loopback.ReserveAddresses(1 + instancesPerService)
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
			Addresses: platform.Addresses{Provider: addresses[0], BookingAPI: f.apiAddresses[index%instancesPerService]},
		}})
		if err := f.startMember(f.members[index]); err != nil {
			return err
		}
	}
	return f.waitForSamples(ctx, "start", isStarted, f.listInstances()...)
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
// until that serves calls.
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
	err := f.waitForSamples(ctx, "restart", isStarted, m)
	f.slowestStart = max(f.slowestStart, time.Since(launchTime))
	return err
}

// drainAndStop waits for the last compensation, and then shuts every instance down.
func (f *fleet) drainAndStop(ctx context.Context) error {
	for instances := range slices.Chunk(f.listInstances(), instancesPerService) {
		for _, m := range instances {
			m.process.SendSignal(drainSignal)
		}
		if err := f.waitForSamples(ctx, "drain", func(s *sample) bool { return s.IsDrained }, instances...); err != nil {
			return err
		}
	}
	for _, m := range f.listInstances() {
		if m.process.Terminate(ctx) != nil {
			return m.describeExit()
		}
	}
	return nil
}

func isStarted(s *sample) bool { return s.IsStarted }

func (f *fleet) waitForSamples(ctx context.Context, event string, matches func(*sample) bool, instances ...*member) error {
	for _, m := range instances {
		for ; !matches(m.samples[len(m.samples)-1].Load()); time.Sleep(pollInterval) {
			if err := errors.Join(context.Cause(ctx), f.checkProcesses()); err != nil {
				return fmt.Errorf("wait for the %s of %s: %w", event, m.spec.Name, err)
			}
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
