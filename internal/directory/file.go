package directory

import (
	"go.yaml.in/yaml/v3"

	"github.com/gulmarfreight/callkernel/internal/yamlfile"
)

// document is the content of a directory file.
type document struct {
	Instances []Instance `yaml:"instances"`
	Services  []Service  `yaml:"services,omitempty"`
}

// Load reads a directory from a YAML or JSON file. Errors name the file, the line and the cause,
// and have CodeInvalidArgument.
func Load(path string) (*Snapshot, error) {
	var content document
	file, err := yamlfile.Load(path, &content)
	if err != nil {
		return nil, err
	}
	snapshot, invalid := buildSnapshot(content.Services, content.Instances)
	if invalid != nil {
		return nil, file.WrapError(invalid.cause, invalid.section, invalid.index, invalid.key)
	}
	return snapshot, nil
}

// Marshal returns the content of a directory file that lists instances.
func Marshal(instances []Instance) ([]byte, error) { return MarshalWithServices(nil, instances) }

// MarshalWithServices returns the content of a directory file that lists services and instances.
func MarshalWithServices(services []Service, instances []Instance) ([]byte, error) {
	return yaml.Marshal(document{Instances: instances, Services: services})
}
