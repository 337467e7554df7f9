package directory

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/yamlfile"
)

const (
	lockVersion  = 1
	lockHeader   = "# Written by callkernel. Distribute it with the directory, keep it in version control, and do not edit it.\n"
	lockFileMode = 0o644
)

// lockDocument is the content of a lock file.
type lockDocument struct {
	Version int `yaml:"version"`
	Lock    `yaml:",inline"`
}

// GetLockPath returns the path of the lock file of service, which is beside the directory file.
func GetLockPath(directoryPath, service string) string {
	return directoryPath + "." + service + ".lock"
}

// Marshal returns the content of the lock's file.
func (l *Lock) Marshal() []byte {
	content := bytes.NewBufferString(lockHeader)
	encoder := yaml.NewEncoder(content)
	encoder.SetIndent(2)
	_ = errors.Join(encoder.Encode(lockDocument{lockVersion, *l}), encoder.Close()) // Neither its types nor a buffer can fail.
	return content.Bytes()
}

// ParseLock decodes the content of a lock file. Errors start with name and the line, and have CodeInvalidArgument.
func ParseLock(name string, content []byte) (*Lock, error) {
	var decoded lockDocument
	file, err := yamlfile.Decode(name, content, &decoded)
	if err != nil {
		return nil, err
	}
	if key, err := decoded.validateFields(); err != nil {
		return nil, file.WrapError(err, key)
	}
	for index, instance := range decoded.Instances {
		shards, _ := parseOptionalShards(instance.Shards) // validateFields has parsed them.
		decoded.Instances[index].Shards = shards.String()
	}
	return decoded.normalize(), nil
}

// LoadLock reads the lock of service beside the directory file. It returns nil and no error if that file does not exist.
func LoadLock(directoryPath, service string) (*Lock, error) {
	state := loadLockState(directoryPath, service, LockState{})
	return state.Lock, state.Err
}

// loadLockState returns previous if the file has not changed since.
func loadLockState(directoryPath, service string, previous LockState) LockState {
	path := GetLockPath(directoryPath, service)
	content, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return LockState{}
	case err != nil:
		return LockState{Err: base.Errorf(base.CodeInvalidArgument, "%w", err)}
	case len(content) > 0 && string(content) == previous.content:
		return previous
	}
	lock, err := ParseLock(path, content)
	if err == nil && lock.Service != service {
		lock, err = nil, base.Errorf(base.CodeInvalidArgument, "%s is the lock of service %q, not of %q", path, lock.Service, service)
	}
	return LockState{Lock: lock, Err: err, content: string(content)}
}

// SaveLock replaces the file of lock beside the directory file atomically.
func SaveLock(directoryPath string, lock *Lock) error {
	return system.ReplaceFile(GetLockPath(directoryPath, lock.Service), lock.Marshal(), lockFileMode)
}

// validateFields returns the key and the cause of the first error.
func (d *lockDocument) validateFields() (key string, err error) {
	switch {
	case d.ID == 0:
		return "id", errors.New(`the lock has no "id", which is its last line; the file may be truncated`)
	case d.Version != lockVersion:
		return "version", fmt.Errorf("the lock has version %d, and this build reads version %d", d.Version, lockVersion)
	case d.ID == DevelopmentID:
		return "id", errors.New("the lock has the id of development mode, which uses no lock file")
	case slices.Contains(d.Replaces, d.ID):
		return "replaces", fmt.Errorf("the lock replaces its own id %s", d.ID)
	case d.InstanceCount < 0 || d.InstanceCount > base.ShardCount:
		return "instance_count", fmt.Errorf("instance_count is %d; expected 1 to %d", d.InstanceCount, base.ShardCount)
	case (d.InstanceCount > 0) == (len(d.Instances) > 0) || d.IsKeyed && d.InstanceCount == 0:
		return "instances", errors.New(`expected either "instances", or "instance_count" with an optional "keyed"`)
	}
	if err := base.ValidateName("service", d.Service); err != nil {
		return "service", err
	}
	if err := d.validateInstances(); err != nil {
		return "instances", err
	}
	normalized := d.normalize()
	if !normalized.HasInstance(d.ScheduleOwner) {
		return "schedule_owner", fmt.Errorf("schedule_owner %q is not an instance of the lock", d.ScheduleOwner)
	}
	for _, name := range slices.Sorted(maps.Keys(d.Generations)) {
		if !normalized.HasInstance(name) && !d.IsRemoved(name) {
			return "generations", fmt.Errorf("%q has a generation, but is not an instance of the lock", name)
		}
	}
	return "", nil
}

func (l *Lock) validateInstances() error {
	names := slices.Clone(l.Removed)
	var assigned ShardSet
	for _, instance := range l.Instances {
		names = append(names, instance.Name)
		shards, err := parseOptionalShards(instance.Shards)
		if err != nil {
			return fmt.Errorf("instance %q: %w", instance.Name, err)
		}
		if shared := assigned.Intersect(shards); !shared.IsEmpty() {
			return fmt.Errorf("instance %q: another instance owns shards %s too", instance.Name, shared.String())
		}
		assigned = assigned.Union(shards)
	}
	if gap, hasGap := assigned.findGap(); hasGap && !assigned.IsEmpty() {
		return fmt.Errorf("no instance owns shards %s", gap)
	}
	slices.Sort(names)
	for index, name := range names {
		if err := base.ValidateName("instance", name); err != nil {
			return err
		}
		if index > 0 && names[index-1] == name {
			return fmt.Errorf(`instance %q appears twice in "instances" and "removed"`, name)
		}
	}
	return nil
}

func parseOptionalShards(text string) (ShardSet, error) {
	if text == "" {
		return ShardSet{}, nil
	}
	return ParseShards(text)
}
