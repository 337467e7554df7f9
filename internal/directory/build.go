package directory

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The sections of a directory file.
const (
	instancesSection = "instances"
	servicesSection  = "services"
)

// fieldError locates a validation error.
type fieldError struct {
	section string
	// index is an index into the unsorted input of section.
	index int
	key   string
	cause error
}

// New validates instances and returns their directory. Errors have CodeInvalidArgument.
func New(instances ...Instance) (*Snapshot, error) { return NewWithServices(nil, instances...) }

// NewWithServices is New with a "services" section.
func NewWithServices(services []Service, instances ...Instance) (*Snapshot, error) {
	snapshot, invalid := buildSnapshot(services, instances)
	if invalid == nil {
		return snapshot, nil
	}
	if base.GetCode(invalid.cause) != "" {
		return nil, invalid.cause
	}
	return nil, base.Errorf(base.CodeInvalidArgument, "%w", invalid.cause)
}

func buildSnapshot(services []Service, listed []Instance) (*Snapshot, *fieldError) {
	if len(listed)+len(services) == 0 {
		return nil, &fieldError{section: instancesSection, cause: errors.New("the directory has no instances")}
	}
	if invalid := validateInstances(listed); invalid != nil {
		return nil, invalid
	}
	snapshot := &Snapshot{
		listedEntries:  sortByName(listed),
		listedServices: slices.Clone(services),
		nodes:          make(map[string]Instance, len(listed)),
		services:       map[string]service{},
	}
	snapshot.addNodes()
	derived, invalid := snapshot.applyServices(services, listed)
	if invalid != nil {
		return nil, invalid
	}
	// The listed entries come first, so that an error has their index.
	if invalid := snapshot.indexInstances(slices.Concat(listed, derived)); invalid != nil {
		return nil, invalid
	}
	return snapshot, nil
}

// indexInstances replaces the instances of s, and the members of its services. It skips the entries that are only nodes.
func (s *Snapshot) indexInstances(instances []Instance) *fieldError {
	isOnlyNode := func(instance Instance) bool {
		return instance.Address != "" && s.services[instance.Service].settings.Instances > 0
	}
	s.instances, s.names, s.entries = slices.DeleteFunc(sortByName(instances), isOnlyNode), nil, make(map[string]entry, len(instances))
	for index, instance := range s.instances {
		s.names = append(s.names, instance.Name)
		s.entries[instance.Name] = entry{instanceIndex: index}
	}
	for _, memberIndexes := range groupByService(instances) {
		memberIndexes = slices.DeleteFunc(memberIndexes, func(index int) bool { return isOnlyNode(instances[index]) })
		if invalid := s.addMembers(instances, memberIndexes); invalid != nil {
			return invalid
		}
	}
	return nil
}

func sortByName(instances []Instance) []Instance {
	return slices.SortedFunc(slices.Values(instances), func(a, b Instance) int { return cmp.Compare(a.Name, b.Name) })
}

// groupByService returns the indexes of each service's instances, in input order.
func groupByService(instances []Instance) [][]int {
	var groups [][]int
	groupIndexes := map[string]int{}
	for index, instance := range instances {
		groupIndex, ok := groupIndexes[instance.Service]
		if !ok {
			groupIndex = len(groups)
			groupIndexes[instance.Service] = groupIndex
			groups = append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], index)
	}
	return groups
}

func validateInstances(instances []Instance) *fieldError {
	seenNames := make(map[string]bool, len(instances))
	addresses := make(addressTable, len(instances))
	for index, instance := range instances {
		if err := base.ValidateName("instance", instance.Name); err != nil {
			return &fieldError{instancesSection, index, "name", err}
		}
		if seenNames[instance.Name] {
			return &fieldError{instancesSection, index, "name", fmt.Errorf("duplicate instance name %q", instance.Name)}
		}
		seenNames[instance.Name] = true
		if err := base.ValidateName(fmt.Sprintf("instance %q: service", instance.Name), instance.Service); err != nil {
			return &fieldError{instancesSection, index, "service", err}
		}
		if err := addresses.addAddress(instance.Name, instance.Address); err != nil {
			return &fieldError{instancesSection, index, "address", err}
		}
		if err := ValidateZone(instance.Zone); err != nil {
			return &fieldError{instancesSection, index, "zone", err}
		}
		if instance.AdminAddress == "" {
			continue
		}
		if err := addresses.addAddress(instance.Name, instance.AdminAddress); err != nil {
			return &fieldError{instancesSection, index, "admin_address", err}
		}
	}
	return nil
}

// ValidateZone checks the optional name of a node's zone.
func ValidateZone(zone string) error {
	if zone == "" {
		return nil
	}
	return base.ValidateName("zone", zone)
}

// parseAddress splits HOST:PORT.
func parseAddress(address string) (host string, port uint64, ok bool) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	return host, port, splitErr == nil && portErr == nil && !strings.ContainsFunc(host, isInvalidInHost)
}

// addressTable maps each normalized address to the name of the instance that uses it.
type addressTable map[string]string

func (t addressTable) addAddress(instanceName, address string) error {
	host, port, ok := parseAddress(address)
	if !ok {
		return fmt.Errorf("instance %q: address %q is not HOST:PORT with a port of at most 65535", instanceName, address)
	}
	if port == 0 {
		return nil // The operating system chooses a distinct port for each listener.
	}
	normalized := fmt.Sprintf("%s %d", strings.ToLower(host), port)
	if otherName, ok := t[normalized]; ok {
		return fmt.Errorf("instance %q: address %q is already used by instance %q", instanceName, address, otherName)
	}
	t[normalized] = instanceName
	return nil
}

func isInvalidInHost(character rune) bool {
	return character <= ' ' || character > '~' || character == '/'
}

// addMembers adds the instances at memberIndexes to their service.
func (s *Snapshot) addMembers(instances []Instance, memberIndexes []int) *fieldError {
	serviceName := instances[memberIndexes[0]].Service
	added := s.services[serviceName]
	added.instanceNames, added.owners = nil, new([base.ShardCount]int32)
	var assigned ShardSet
	for _, index := range memberIndexes {
		instance := instances[index]
		added.instanceNames = append(added.instanceNames, instance.Name)
		if instance.Shards == "" && len(memberIndexes) == 1 {
			instance.Shards = formatShardRange(0, base.ShardCount-1)
		}
		if instance.Shards == "" {
			continue
		}
		if err := s.addOwner(instance, added.owners, &assigned); err != nil {
			return &fieldError{instancesSection, index, "shards", fmt.Errorf("instance %q: %w", instance.Name, err)}
		}
	}
	if assigned == (ShardSet{}) {
		added.owners = nil
	} else if gap, ok := assigned.findGap(); ok {
		return &fieldError{instancesSection, memberIndexes[0], "shards", fmt.Errorf(
			"service %q: no instance owns shards %s; assign each of 0-%d exactly once, or none", serviceName, gap, base.ShardCount-1)}
	}
	slices.Sort(added.instanceNames)
	s.services[serviceName] = added
	return nil
}

func (s *Snapshot) addOwner(instance Instance, owners *[base.ShardCount]int32, assigned *ShardSet) error {
	shards, err := ParseShards(instance.Shards)
	if err != nil {
		return err
	}
	instanceIndex := s.entries[instance.Name].instanceIndex
	for shard := range shards.All {
		if assigned.Contains(shard) {
			return fmt.Errorf("shard %d is already owned by instance %q", shard, s.names[owners[shard]])
		}
		assigned.Add(shard)
		owners[shard] = int32(instanceIndex)
	}
	s.entries[instance.Name] = entry{instanceIndex: instanceIndex, shards: shards, shardFingerprint: shards.GetFingerprint()}
	return nil
}
