package callkernel

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// Instance is an entry of a [Directory]: a node, which is a process, and the instance of the same name, which is
// a database. In a service that sets [Service.Instances], the entry is only a node.
type Instance struct {
	// Name is unique in the directory and stays with the instance's database. Instance and service
	// names have at most 128 ASCII letters, digits, '.', '_' and '-', and start with a letter or digit.
	Name string `json:"name"`
	// Service is the service whose methods the instance handles.
	Service string `json:"service"`
	// Address is the HOST:PORT at which other instances reach this one.
	Address string `json:"address"`
	// AdminAddress is the optional HOST:PORT at which the callkernel command reaches the admin API.
	AdminAddress string `json:"admin_address,omitempty"`
	// Shards lists the shards that the instance owns, as in "0-511,700". Each routing key belongs to
	// one of a service's 1024 shards. A service's only instance owns them all by default. A service
	// of several instances assigns either every shard exactly once, or none; with none, it takes no
	// calls that have a routing key. The shards cannot change after "callkernel init", so an instance that is added later has none.
	Shards string `json:"shards,omitempty"`
	// Zone optionally names the node's failure domain. The replicas of an instance are spread over zones and hosts.
	Zone string `json:"zone,omitempty"`
}

// Service holds the optional settings of one service in a [Directory].
type Service struct {
	Name string `json:"name"`
	// Replicas is the number of copies of each instance's database: 1, 2, 3 or 5. Default: the number of listed nodes, at
	// most 3, and 3 with a DNS name. The nodes store the count, and it falls only when all their directories set a lower one.
	// A service of one node does not open without 1, unless it sets Development.
	Replicas int `json:"replicas,omitempty"`
	// Instances is a fixed number of instances, at most 1024, which the service's nodes divide among themselves.
	// They are named "SERVICE.0", "SERVICE.1" and so on, and need [OpenNode]. The number cannot change later.
	// Default: one instance for each listed node. A service that was created without Instances can later set it to the number of its
	// instances, which keep their names and shards.
	Instances int `json:"instances,omitempty"`
	// Keyed splits the routing keys evenly among the Instances.
	Keyed bool `json:"keyed,omitempty"`
	// DNS is a HOST:PORT whose A and AAAA records are the service's nodes, which are then not listed. It
	// needs Instances.
	DNS string `json:"dns,omitempty"`
	// AdminPort is the optional port at which the callkernel command reaches the admin API of each node that DNS lists.
	AdminPort int `json:"admin_port,omitempty"`
}

// Directory lists the instances that can call each other. Create one with [NewDirectory] or
// [LoadDirectory]. It is safe for concurrent use, and several kernels can share it.
type Directory struct {
	path     string
	snapshot atomic.Pointer[directory.Snapshot]

	// mutex serializes updates, so that an earlier read of the file never replaces a later one. It
	// also guards the remaining fields.
	mutex       sync.Mutex
	subscribers []*directorySubscriber
	// stopPolling ends pollLocks, which runs while a directory with a path has subscribers.
	stopPolling context.CancelFunc
}

// directorySubscriber is a node that uses a Directory. Its functions run under Directory.mutex: they may read the directory, but must
// not block, update it or unsubscribe.
type directorySubscriber struct {
	// checkUpdate can refuse new instances and services. onChange follows each change of those or of the locks.
	checkUpdate func(*directory.Snapshot) error
	onChange    func()
}

// NewDirectory returns a directory of instances, or an error that names the invalid one.
func NewDirectory(instances ...Instance) (*Directory, error) {
	return NewDirectoryWithServices(nil, instances...)
}

// NewDirectoryWithServices is [NewDirectory] with settings for some of the services.
func NewDirectoryWithServices(services []Service, instances ...Instance) (*Directory, error) {
	created := new(Directory)
	if err := created.ReplaceWithServices(services, instances...); err != nil {
		return nil, err
	}
	return created, nil
}

// LoadDirectory reads a directory from a YAML or JSON file. An error names the line and the cause.
//
// It also reads the lock of each service from the file PATH.SERVICE.lock, which "callkernel init" writes. Those files are polled
// while a node uses the directory. A missing or invalid one is no error here, and affects only its service.
//
//	instances:
//	  - name: payments-1
//	    service: payments
//	    address: 10.0.0.5:7001
//	    admin_address: 10.0.0.5:7101 # optional
//	    shards: 0-1023               # optional
//	    zone: a                      # optional
//	services:                        # optional
//	  - {name: payments, replicas: 1}
//	  - {name: trucks, instances: 32, keyed: true, dns: "trucks.freight.svc:7000", admin_port: 7100}
func LoadDirectory(path string) (*Directory, error) {
	loaded := &Directory{path: path}
	if err := loaded.Reload(); err != nil {
		return nil, err
	}
	return loaded, nil
}

// AssignShards returns a copy of instances in which each service's shards are split evenly, in
// order of instance name. The split depends on the set of instances, and a shard never changes its
// instance: use it for a service's first deployment, and store the result.
func AssignShards(instances ...Instance) []Instance {
	return exportInstances(directory.AssignShards(importInstances(instances)...))
}

// Reload reads the file of [LoadDirectory] again and applies it to every kernel that uses d. After
// an error, the last good directory stays in effect. A node that uses d refuses a directory that contradicts the lock of its own
// service. For other services, the lock decides the instances and shards.
func (d *Directory) Reload() error {
	if d.path == "" {
		return base.Errorf(base.CodeInvalidArgument, "the directory has no file path; pass one to LoadDirectory")
	}
	return d.updateSnapshot(func() (*directory.Snapshot, error) { return directory.Load(d.path) })
}

// Replace replaces all instances and applies them to every kernel that uses d. It keeps the settings of the
// services. After an error, the last good directory stays in effect.
func (d *Directory) Replace(instances ...Instance) error {
	return d.updateSnapshot(func() (*directory.Snapshot, error) {
		return directory.NewWithServices(d.getSnapshot().ListServices(), importInstances(instances)...)
	})
}

// ReplaceWithServices is [Directory.Replace], and also replaces the settings of the services.
func (d *Directory) ReplaceWithServices(services []Service, instances ...Instance) error {
	imported := make([]directory.Service, len(services))
	for index, service := range services {
		imported[index] = directory.Service(service)
	}
	return d.updateSnapshot(func() (*directory.Snapshot, error) {
		return directory.NewWithServices(imported, importInstances(instances)...)
	})
}

// ListServices returns a copy of the settings of the services that have any.
func (d *Directory) ListServices() []Service {
	var exported []Service
	for _, service := range d.getSnapshot().ListServices() {
		exported = append(exported, Service(service))
	}
	return exported
}

// ListInstances returns a copy of the listed entries, sorted by name.
func (d *Directory) ListInstances() []Instance {
	return exportInstances(d.getSnapshot().ListInstances())
}

// ListInstanceNames returns the sorted names of the instances of service, or nil if d does not have it.
func (d *Directory) ListInstanceNames(service string) []string {
	return slices.Clone(d.getSnapshot().ListServiceNames(service))
}

// getSnapshot returns the current content, which is empty for the zero Directory.
func (d *Directory) getSnapshot() *directory.Snapshot {
	if snapshot := d.snapshot.Load(); snapshot != nil {
		return snapshot
	}
	return new(directory.Snapshot)
}

func (d *Directory) updateSnapshot(buildSnapshot func() (*directory.Snapshot, error)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	snapshot, err := buildSnapshot()
	if err != nil {
		return err
	}
	snapshot = d.attachLocks(snapshot)
	for _, subscriber := range d.subscribers {
		if err := subscriber.checkUpdate(snapshot); err != nil {
			return err
		}
	}
	d.publishSnapshot(snapshot)
	return nil
}

// publishSnapshot requires d.mutex.
func (d *Directory) publishSnapshot(snapshot *directory.Snapshot) {
	d.snapshot.Store(snapshot)
	for _, subscriber := range d.subscribers {
		subscriber.onChange()
	}
}

// subscribe adds a directorySubscriber. Subscribers are called in the order of their subscription.
func (d *Directory) subscribe(checkUpdate func(*directory.Snapshot) error, onChange func()) (unsubscribe func()) {
	added := &directorySubscriber{checkUpdate, onChange}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.subscribers = append(d.subscribers, added); d.path != "" && d.stopPolling == nil {
		var ctx context.Context
		ctx, d.stopPolling = context.WithCancel(context.Background())
		go d.pollLocks(ctx)
	}
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.subscribers = slices.DeleteFunc(d.subscribers, func(subscriber *directorySubscriber) bool { return subscriber == added })
		if len(d.subscribers) == 0 && d.stopPolling != nil {
			d.stopPolling()
			d.stopPolling = nil
		}
	}
}

func importInstances(instances []Instance) []directory.Instance {
	imported := make([]directory.Instance, len(instances))
	for index, instance := range instances {
		imported[index] = directory.Instance(instance)
	}
	return imported
}

func exportInstances(instances []directory.Instance) []Instance {
	exported := make([]Instance, len(instances))
	for index, instance := range instances {
		exported[index] = Instance(instance)
	}
	return exported
}
