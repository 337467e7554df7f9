package directory

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// Lock records the decisions of "callkernel init" and later commands about one service. It is immutable: methods return a copy.
//
// Locks with the same ID form a lattice. Instances are only added or moved to Removed, generations only rise, and nothing else
// changes. So Merge is commutative, and an outdated lock changes nothing.
//
// Its file has this form:
//
//	version: 1
//	service: payments
//	instances:                     # or "instance_count", with "keyed"
//	  - name: payments-1
//	    shards: 0-1023
//	  - name: payments-3
//	schedule_owner: payments-1
//	removed: [payments-2]          # drained names
//	generations: {payments-1: 2}   # a lower bound for each retired or recovered instance
//	replaces: [8c1f0e6a52d7b943]   # the ids of "init --replace"
//	id: 3f2a9c04d1e87b65           # last, so that a truncated file is invalid
type Lock struct {
	Service string `json:"service" yaml:"service"`
	// InstanceCount and IsKeyed are the settings "instances" and "keyed" of the directory.
	InstanceCount int  `json:"instance_count,omitempty" yaml:"instance_count,omitempty"`
	IsKeyed       bool `json:"keyed,omitempty"          yaml:"keyed,omitempty"`
	// Instances has the instances of a service without InstanceCount, sorted by name.
	Instances []LockedInstance `json:"instances,omitempty" yaml:"instances,omitempty"`
	// ScheduleOwner is the instance that fires the service's schedules.
	ScheduleOwner string `json:"schedule_owner" yaml:"schedule_owner"`
	// Removed has the sorted names of drained instances.
	Removed []string `json:"removed,omitempty" yaml:"removed,omitempty"`
	// Generations has a lower bound of the generation of each instance that has been retired or recovered.
	Generations map[string]uint16 `json:"generations,omitempty" yaml:"generations,omitempty"`
	// Replaces has the sorted ids that "init --replace" has declared lost.
	Replaces []ServiceID `json:"replaces,omitempty" yaml:"replaces,omitempty"`
	// ID is encoded last, so that a truncated file is invalid.
	ID ServiceID `json:"id" yaml:"id"`
}

// LockedInstance is a listed instance.
type LockedInstance struct {
	Name string `json:"name" yaml:"name"`
	// Shards is the result of ShardSet.String.
	Shards string `json:"shards,omitempty" yaml:"shards,omitempty"`
}

// NewLock returns the lock that gives id to service as s describes it. s must have the service.
func (s *Snapshot) NewLock(service string, id ServiceID) *Lock {
	settings, names := s.services[service].settings, s.ListServiceNames(service)
	lock := &Lock{Service: service, InstanceCount: settings.Instances, IsKeyed: settings.Keyed, ScheduleOwner: s.chooseScheduleOwner(service), ID: id}
	if s.IsSeparated(service) {
		lock.InstanceCount, lock.IsKeyed = 0, false
	}
	if lock.InstanceCount == 0 {
		for _, name := range names {
			shards := s.GetShards(name)
			lock.Instances = append(lock.Instances, LockedInstance{Name: name, Shards: shards.String()})
		}
	}
	return lock
}

// FindInstance returns the listed instance called name.
func (l *Lock) FindInstance(name string) (LockedInstance, bool) {
	index, isFound := slices.BinarySearchFunc(l.Instances, name, func(instance LockedInstance, name string) int {
		return cmp.Compare(instance.Name, name)
	})
	if !isFound {
		return LockedInstance{}, false
	}
	return l.Instances[index], true
}

// HasInstance reports whether name is an instance of the service, listed or derived from InstanceCount, and is not removed.
func (l *Lock) HasInstance(name string) bool {
	_, isListed := l.FindInstance(name)
	return isListed || Service{Name: l.Service, Instances: l.InstanceCount}.hasInstanceName(name)
}

// IsRemoved reports whether Removed has name.
func (l *Lock) IsRemoved(name string) bool { return slices.Contains(l.Removed, name) }

// CountNames returns the number of listed instances that the lock, which may be nil, has or has removed. It only rises under one ID.
func (l *Lock) CountNames() int {
	if l == nil {
		return 0
	}
	return len(l.Instances) + len(l.Removed)
}

// Equals reports whether the locks, which may be nil, have the same content.
func (l *Lock) Equals(other *Lock) bool { return reflect.DeepEqual(l, other) }

// WithInstances returns the lock with those of names that it has never had, as instances without shards.
func (l *Lock) WithInstances(names ...string) *Lock {
	next := *l
	next.Instances = slices.Clone(l.Instances)
	for _, name := range names {
		if !l.HasInstance(name) {
			next.Instances = append(next.Instances, LockedInstance{Name: name})
		}
	}
	return next.normalize()
}

// WithRemoved returns the lock in which the instance name is removed. It must have no shards, and not be ScheduleOwner.
func (l *Lock) WithRemoved(name string) *Lock {
	next := *l
	next.Removed = append(slices.Clone(l.Removed), name)
	return next.normalize()
}

// WithGeneration returns the lock in which instance has at least generation.
func (l *Lock) WithGeneration(instance string, generation uint16) *Lock {
	next := *l
	next.Generations = map[string]uint16{}
	maps.Copy(next.Generations, l.Generations)
	next.Generations[instance] = max(next.Generations[instance], generation)
	return next.normalize()
}

// WithReplaced returns the lock that also replaces ids.
func (l *Lock) WithReplaced(ids ...ServiceID) *Lock {
	next := *l
	next.Replaces = slices.Concat(l.Replaces, ids)
	return next.normalize()
}

// Merge returns the lock that is in effect once a node that has accepted l, which may be nil, reads received. After an error, l stays in effect.
func (l *Lock) Merge(received *Lock) (*Lock, error) {
	switch {
	case l == nil:
		return received, nil
	case slices.Contains(l.Replaces, received.ID):
		return l, nil
	case slices.Contains(received.Replaces, l.ID):
		return received.WithReplaced(l.Replaces...), nil
	case received.ID != l.ID:
		return nil, fmt.Errorf("it has id %s, and does not replace the accepted id %s", received.ID, l.ID)
	case received.InstanceCount != l.InstanceCount || received.IsKeyed != l.IsKeyed || received.ScheduleOwner != l.ScheduleOwner ||
		!slices.Equal(received.listShardOwners(), l.listShardOwners()):
		return nil, fmt.Errorf("its instance count, shards or schedule owner differ from those of the accepted lock with id %s", l.ID)
	}
	merged := l.WithReplaced(received.Replaces...)
	merged.Instances, merged.Removed = slices.Concat(l.Instances, received.Instances), slices.Concat(l.Removed, received.Removed)
	for instance, generation := range received.Generations {
		merged = merged.WithGeneration(instance, generation)
	}
	return merged.normalize(), nil
}

func (l *Lock) listShardOwners() []LockedInstance {
	return slices.DeleteFunc(slices.Clone(l.Instances), func(instance LockedInstance) bool { return instance.Shards == "" })
}

// normalize returns a copy with sorted, distinct elements and nil for each empty collection, so that equal locks are deeply equal.
func (l *Lock) normalize() *Lock {
	next := *l
	next.Removed = slices.Compact(slices.Sorted(slices.Values(l.Removed)))
	next.Replaces = slices.Compact(slices.Sorted(slices.Values(l.Replaces)))
	next.Instances, next.Generations = nil, nil
	for _, instance := range l.Instances {
		if !next.IsRemoved(instance.Name) {
			next.Instances = append(next.Instances, instance)
		}
	}
	slices.SortFunc(next.Instances, func(a, b LockedInstance) int { return cmp.Compare(a.Name, b.Name) })
	next.Instances = slices.Compact(next.Instances)
	for instance, generation := range l.Generations {
		if generation == 0 || next.IsRemoved(instance) {
			continue
		}
		if next.Generations == nil {
			next.Generations = map[string]uint16{}
		}
		next.Generations[instance] = generation
	}
	return &next
}
