package directory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The layout of a service is its instances and their shards. Once the service has a lock, that decides the layout, and the
// directory supplies the nodes. So a directory that contradicts a lock misroutes no call of another service. The service's own
// nodes refuse it, by CheckLayout and CheckNodeStart.

// ErrNotDrained marks a directory whose only contradiction is that it omits an instance without shards.
var ErrNotDrained = errors.New("which has not been drained")

// CheckLayout returns an error that says how the directory contradicts the lock of service, and how to continue.
func (s *Snapshot) CheckLayout(service string) error {
	found := s.services[service]
	if len(found.removedNames) > 0 && found.contradiction == nil {
		return newRemovedNameError(service, found.removedNames[0])
	}
	return found.contradiction
}

// CheckNodeStart is CheckLayout for the start of a node. It tolerates the entries of other, drained instances, because the
// directory still lists an instance when its drain changes the lock.
func (s *Snapshot) CheckNodeStart(service, node string) error {
	if slices.Contains(s.services[service].removedNames, node) {
		return newRemovedNameError(service, node)
	}
	return s.services[service].contradiction
}

// CheckRunningNode is CheckLayout for a node that has read a lock after its start. Locks are polled, so one can precede the directory
// that adds an instance, or omits a drained one. The node of that drained instance keeps serving the others.
func (s *Snapshot) CheckRunningNode(service string) error {
	if err := s.services[service].contradiction; !errors.Is(err, ErrNotDrained) {
		return err
	}
	return nil
}

// IsSeparated reports whether the directory sets an instance count for a service whose lock lists instances. Its entries are then
// only nodes, and the instances keep the names and shards of the lock.
func (s *Snapshot) IsSeparated(service string) bool {
	lock := s.GetLock(service)
	return lock != nil && lock.InstanceCount == 0 && s.services[service].settings.Instances > 0
}

func newContradictionError(service string, cause error) error {
	return base.Errorf(base.CodeInvalidArgument, "the directory contradicts the lock of service %q: %w", service, cause)
}

func newRemovedNameError(service, name string) error {
	return newContradictionError(service, fmt.Errorf("it lists instance %q, which was drained, and a drained name is final; "+
		`delete the entry, or give it a new name and an empty disk and run "callkernel init %s"`, name, service))
}

// applyLayouts gives each service the layout of its lock. s is a shallow copy of s.source.
func (s *Snapshot) applyLayouts() {
	s.services = maps.Clone(s.services)
	locked := map[string][]Instance{}
	for name, found := range s.services {
		lock := s.GetLock(name)
		if lock == nil {
			continue
		}
		if cause := s.source.findContradiction(lock); cause != nil {
			if lock.ID == DevelopmentID {
				cause = fmt.Errorf("%w. With Development, the lock is on the node's disk, so an empty disk accepts this directory", cause)
			}
			found.contradiction = newContradictionError(name, cause)
		}
		for _, node := range found.nodes {
			if found.settings.Instances == 0 && lock.IsRemoved(node.Name) {
				found.removedNames = append(found.removedNames, node.Name)
			}
		}
		settings, instances := s.source.deriveLayout(lock)
		if !s.source.hasLayout(settings, instances) && !slices.ContainsFunc(instances, s.source.isNameTaken) {
			found.hasImpliedOwner = found.owners == nil && len(lock.listShardOwners()) == 1
			found.settings, locked[name] = settings, instances
		}
		s.services[name] = found
	}
	if len(locked) == 0 {
		return
	}
	instances := slices.DeleteFunc(slices.Clone(s.instances), func(instance Instance) bool { return locked[instance.Service] != nil })
	for _, name := range slices.Sorted(maps.Keys(locked)) {
		instances = append(instances, locked[name]...)
	}
	_ = s.indexInstances(instances) // A valid lock assigns each shard once, or none.
}

func (s *Snapshot) isNameTaken(instance Instance) bool {
	other, isListed := s.GetInstance(instance.Name)
	return isListed && other.Service != instance.Service
}

func (s *Snapshot) hasLayout(settings Service, instances []Instance) bool {
	found := s.services[settings.Name]
	return settings == found.settings && len(instances) == len(found.instanceNames) && !slices.ContainsFunc(instances, func(instance Instance) bool {
		listed, isListed := s.entries[instance.Name]
		shards, _ := parseOptionalShards(instance.Shards) // The lock is valid.
		return !isListed || listed.shards != shards && len(instances) > 1
	})
}

// deriveLayout returns the settings and the instances of the service of lock. An instance without a node of its name has no address.
func (s *Snapshot) deriveLayout(lock *Lock) (Service, []Instance) {
	found := s.services[lock.Service]
	settings := found.settings
	if lock.InstanceCount > 0 {
		settings.Instances, settings.Keyed = lock.InstanceCount, lock.IsKeyed
		return settings, settings.deriveInstances()
	}
	var instances []Instance
	isSeparated := settings.Instances > 0
	for _, locked := range lock.Instances {
		instance, isListed := s.GetInstance(locked.Name)
		if isListed || isSeparated || lock.needsEntry(locked) {
			if instance.Service != lock.Service {
				instance = Instance{Name: locked.Name, Service: lock.Service}
			}
			instance.Shards = locked.Shards
			instances = append(instances, instance)
		}
	}
	if isSeparated {
		settings.Instances, settings.Keyed = len(instances), lock.getKeyedSetting(settings.Keyed)
		return settings, instances
	}
	for _, added := range found.nodes { // "callkernel init" has yet to add these.
		if added.Shards = ""; !lock.HasInstance(added.Name) && !lock.IsRemoved(added.Name) {
			instances = append(instances, added)
		}
	}
	return settings, instances
}

// needsEntry reports whether a directory must list instance. Development mode has no lock file in which a drain is recorded.
func (l *Lock) needsEntry(instance LockedInstance) bool {
	return l.ID != DevelopmentID || instance.Shards != "" || instance.Name == l.ScheduleOwner
}

// getKeyedSetting returns the value of "keyed" that fits the listed instances. With one owner of all shards, that is preferred.
func (l *Lock) getKeyedSetting(preferred bool) bool {
	ownerCount := len(l.listShardOwners())
	return ownerCount > 1 || ownerCount == 1 && preferred
}

// findContradiction returns the first difference between the layouts of s and of lock that is not an added or a drained instance.
func (s *Snapshot) findContradiction(lock *Lock) error {
	found := s.services[lock.Service]
	if lock.InstanceCount > 0 || found.settings.Instances > 0 {
		count, isKeyed := cmp.Or(lock.InstanceCount, len(lock.Instances)), lock.IsKeyed || lock.getKeyedSetting(found.settings.Keyed)
		if found.settings.Instances == count && found.settings.Keyed == isKeyed {
			return nil
		}
		return fmt.Errorf(`it sets "instances: %d" and "keyed: %t", which cannot change; set "instances: %d" and "keyed: %t", and scale the `+
			"service by adding or removing nodes", found.settings.Instances, found.settings.Keyed, count, isKeyed)
	}
	var omission error
	for _, locked := range lock.Instances {
		if instance, _ := s.GetInstance(locked.Name); instance.Service == lock.Service || !lock.needsEntry(locked) {
			continue
		}
		if err := lock.checkRemovable(locked.Name); err != nil {
			return fmt.Errorf("it omits instance %q; list it again: %w", locked.Name, err)
		}
		omission = cmp.Or(omission, fmt.Errorf(`it omits instance %q, %w; list it again, run "callkernel drain %[1]s", `+
			"and distribute the lock that this writes", locked.Name, ErrNotDrained))
	}
	// The only instance of a service owns all shards by default. It keeps them if the service grows without a "shards" key.
	if ownerCount := len(lock.listShardOwners()); found.owners == nil && ownerCount == 1 || len(found.instanceNames) == 1 && ownerCount == 0 {
		return omission
	}
	var changes []string
	for _, name := range found.instanceNames {
		locked, _ := lock.FindInstance(name)
		if shards, _ := parseOptionalShards(locked.Shards); shards != s.GetShards(name) {
			changes = append(changes, fmt.Sprintf("%q on %s", locked.Shards, name))
		}
	}
	if len(changes) == 0 {
		return omission
	}
	return fmt.Errorf(`a shard never changes its instance; set "shards" to %s. %s`, strings.Join(changes, " and "), lock.describeSeparation())
}

// IsRemoved reports whether the lock of any service has removed the instance name, and no service has an instance of that name.
func (s *Snapshot) IsRemoved(name string) bool {
	_, isListed := s.GetInstance(name)
	return !isListed && slices.ContainsFunc(slices.Collect(maps.Values(s.locks)), func(state LockState) bool {
		return state.Lock != nil && state.Lock.IsRemoved(name)
	})
}

// CheckRemovable returns an error if the service of instance cannot continue without it. An only instance ends with its service.
func (s *Snapshot) CheckRemovable(instance string) error {
	listed, _ := s.GetInstance(instance)
	var cause error
	switch found := s.services[listed.Service]; {
	case len(found.instanceNames) <= 1:
	case found.settings.Instances > 0:
		cause = fmt.Errorf(`service %q sets "instances", which cannot change; remove nodes instead`, listed.Service)
	case s.GetLock(listed.Service) == nil:
		cause = s.NewLock(listed.Service, 0).checkRemovable(instance)
	default:
		cause = s.GetLock(listed.Service).checkRemovable(instance)
	}
	if cause == nil {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument,
		"%w. To remove the whole service, drain each instance with --abandon-service (Kernel.ForceDrain)", cause)
}

// checkRemovable returns an error unless a drain can remove the instance name from its service.
func (l *Lock) checkRemovable(name string) error {
	switch locked, isListed := l.FindInstance(name); {
	case !isListed:
		return nil
	case locked.Shards != "":
		return fmt.Errorf("instance %q owns shards %s, and a shard never changes its instance. %s", name, locked.Shards, l.describeSeparation())
	case name == l.ScheduleOwner:
		return fmt.Errorf("instance %q owns the schedules of its service, which never change their instance. %s", name, l.describeSeparation())
	}
	return nil
}

func (l *Lock) describeSeparation() string {
	return fmt.Sprintf(`To change the nodes of the service instead, delete its "shards" keys and add {name: %s, instances: %d, keyed: %t} to "services"`,
		l.Service, len(l.Instances), l.getKeyedSetting(false))
}
