package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	nodesPerService     = 3
	ledgerInstanceCount = 8
	shopInstanceCount   = 4
	operatorName        = "operator"
	// requestTimeout is the operator's --timeout. It is long, since the report judges the times.
	requestTimeout = 30 * time.Second
	pollInterval   = 100 * time.Millisecond
)

// member is a node, across its restarts.
type member struct {
	childSpec

	process *process.Process
	// samples has the latest counters of each of its processes.
	samples []*atomic.Pointer[counters]
}

// fleet is the processes of both services, and an operator's access to them. One goroutine at a time starts and stops them.
type fleet struct {
	group   process.Group
	members map[string][]*member
	// ledger and shop are the instances of each service, and deployment has both.
	ledger, shop adminapi.Fleet
	deployment   adminapi.Deployment
	releasePorts func()
}

// deploy writes the directory and the certificates, and starts every node.
func (f *fleet) deploy(ctx context.Context, layout deployment.Layout, archiveDirectory string) error {
	authority, err := certs.NewAuthority(deployment.CertificateValidity)
	if err != nil {
		return err
	}
	const addressesPerNode = 3
	addresses, release, err := loopback.ReserveAddresses(2 * nodesPerService * addressesPerNode)
	if err != nil {
		return err
	}
	f.releasePorts, f.members = release, map[string][]*member{}
	var nodes []directory.Instance
	for _, service := range []string{shopService, ledgerService} {
		for index := range nodesPerService {
			name := fmt.Sprint(service, "-", index+1)
			nodes = append(nodes, directory.Instance{Name: name, Service: service, Address: addresses[0], AdminAddress: addresses[1]})
			f.members[service] = append(f.members[service], &member{childSpec: childSpec{name, service, layout, archiveDirectory, addresses[2]}})
			addresses = addresses[addressesPerNode:]
			err = errors.Join(err, layout.WriteKeyPair(authority, name, certs.Identity{Role: certs.RoleService, Name: service}))
		}
	}
	if err := errors.Join(err, authority.WriteCertFile(layout.CAFile()),
		layout.WriteKeyPair(authority, operatorName, certs.Identity{Role: certs.RoleOperator, Name: operatorName}),
		layout.WriteDirectory(nodes, []directory.Service{
			{Name: shopService, Instances: shopInstanceCount, Keyed: true}, {Name: ledgerService, Instances: ledgerInstanceCount, Keyed: true},
		}),
	); err != nil {
		return err
	}
	for _, m := range f.listMembers() {
		err = errors.Join(err, f.startMember(m))
	}
	return errors.Join(err, f.connectOperator(ctx))
}

// connectOperator forgets what earlier requests have learned of the nodes, as a new callkernel command does. The connections end with ctx.
func (f *fleet) connectOperator(ctx context.Context) error {
	layout := f.members[ledgerService][0].Layout
	credentials, credentialsErr := certs.LoadCredentials(layout.CAFile(), layout.CertFile(operatorName), layout.KeyFile(operatorName))
	snapshot, err := directory.Load(layout.DirectoryFile())
	if err := errors.Join(credentialsErr, err); err != nil {
		return err
	}
	remote := adminapi.NewRemote(ctx, adminapi.RemoteOptions{NewTLSConfig: credentials.NewNodeClientConfig, Timeout: requestTimeout})
	f.deployment, f.ledger, f.shop = remote.GetDeployment(snapshot), nil, nil
	for _, target := range f.deployment.Instances {
		if target.Service == ledgerService {
			f.ledger = append(f.ledger, target)
		} else {
			f.shop = append(f.shop, target)
		}
	}
	return nil
}

func (f *fleet) listMembers() []*member {
	return slices.Concat(f.members[shopService], f.members[ledgerService])
}

func (f *fleet) startMember(m *member) error {
	encodedSpec, err := json.Marshal(m.childSpec)
	if err != nil {
		return err
	}
	latest := new(atomic.Pointer[counters])
	latest.Store(new(counters))
	m.samples = append(m.samples, latest)
	spec := process.Spec{Host: m.Name, Args: []string{ChildCommand, string(encodedSpec)}, Stdout: process.NewJSONLineWriter(latest.Store)}
	m.process, err = f.group.StartWithLog(spec, m.getLogPath())
	return err
}

func (m *member) getLogPath() string { return m.Layout.InstanceFile(m.Name, "stderr.log") }

// checkProcesses returns an error if a process has exited. No restart is in progress meanwhile.
func (f *fleet) checkProcesses() error {
	for _, m := range f.listMembers() {
		select {
		case <-m.process.Done():
			return fmt.Errorf("%s exited unexpectedly; see %s", m.Name, m.getLogPath())
		default:
		}
	}
	return nil
}

// destroyService kills the nodes of service at once, and deletes their disks. It returns the time at which they had exited.
func (f *fleet) destroyService(service string) (lostAt time.Time, err error) {
	for _, m := range f.members[service] {
		m.process.SendSignal(os.Kill)
	}
	for _, m := range f.members[service] {
		m.process.Kill()
	}
	lostAt = time.Now()
	for _, m := range f.members[service] {
		err = errors.Join(err, os.RemoveAll(m.getDataDirectory()), f.group.ClearMemory(m.Name))
	}
	return lostAt, err
}

// waitUntil polls check until it returns nil, and otherwise reports its last error.
func (f *fleet) waitUntil(ctx context.Context, check func() error) error {
	for {
		err := check()
		if failure := errors.Join(ctx.Err(), f.checkProcesses()); err == nil || failure != nil {
			return errors.Join(err, failure)
		}
		process.Sleep(ctx, pollInterval)
	}
}

// waitUntilReplicated waits until every instance runs, with all its copies.
func (f *fleet) waitUntilReplicated(ctx context.Context) error {
	return f.waitUntil(ctx, func() error {
		for _, instance := range new(adminapi.Monitor).GetStatus(ctx, f.deployment).Instances {
			if instance.Error != nil {
				return fmt.Errorf("%s: %w", instance.Instance, instance.Error)
			}
			if replica := instance.Replica; !instance.Result.Started || replica == nil || replica.Copies < nodesPerService {
				return fmt.Errorf("%s has not started, or lacks a copy", instance.Instance)
			}
		}
		return nil
	})
}

// sumCounters lacks what each killed process counted after its last sample.
func (f *fleet) sumCounters() (total counters) {
	for _, m := range f.listMembers() {
		for _, sample := range m.samples {
			last := sample.Load()
			total = counters{total.Syncs + last.Syncs, total.Deliveries + last.Deliveries, total.Failovers + last.Failovers}
		}
	}
	return total
}

func (f *fleet) close() {
	if f.group.Close(); f.releasePorts != nil {
		f.releasePorts()
	}
}
