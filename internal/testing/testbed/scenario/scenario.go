// Package scenario reads scenario files, and expands a scenario and a seed into a [Plan] of nodes,
// instances and fault events. Every host of a run derives the same plan, so none needs a controller.
package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/yamlfile"
	"github.com/gulmarfreight/callkernel/scenarios"
)

// Scenario is the content of a scenario file. docs/scenarios.md describes each key.
type Scenario struct {
	Name     string        `yaml:"-"`
	Duration time.Duration `yaml:"duration"`
	// WarmUp is the initial part of Duration that rates leave out, and whose calls count as touched.
	WarmUp time.Duration `yaml:"warm_up"`
	// DrainTimeout is how long the run continues after Duration: at most this long without progress on
	// one host, and exactly this long on several, since no host knows when the others have drained.
	DrainTimeout   time.Duration `yaml:"drain_timeout"`
	Retention      time.Duration `yaml:"retention"`
	RetentionBytes int64         `yaml:"retention_bytes"`
	MeasureGrowth  bool          `yaml:"measure_growth"`
	// Failover sets the key of that name in every service.
	Failover bool      `yaml:"failover"`
	Services []Service `yaml:"services"`
	Loads    []Load    `yaml:"loads"`
	Faults   []Fault   `yaml:"faults"`
}

// Load is a stream of arrivals that is divided among the instances of the calling services.
type Load struct {
	From []string `yaml:"from"`
	To   []string `yaml:"to"`
	// Dependencies, unless 0, is the number of services in To that each calling service uses.
	Dependencies int `yaml:"dependencies"`
	// CallerSkew is the sigma of the lognormal distribution of the callers' shares.
	CallerSkew float64 `yaml:"caller_skew"`
	// Rate is short for a Schedule of one phase that lasts for the scenario's duration.
	Rate     float64           `yaml:"rate"`
	Schedule workload.Schedule `yaml:"schedule"`
	// HoldOpen replaces the arrivals with one call per caller that is cancelled when its other loads end.
	HoldOpen bool `yaml:"hold_open"`
	// Unobserved calls have no waiting client, so a backlog of them costs the testbed no memory.
	Unobserved bool `yaml:"unobserved"`
	// MaxClients bounds the arrivals that one caller has in progress. Later ones start late, and the
	// delay counts as overhead.
	MaxClients int          `yaml:"max_clients"`
	Mix        workload.Mix `yaml:"mix"`
}

// ListBuiltIn returns the names of the embedded scenarios.
func ListBuiltIn() []string {
	names, _ := fs.Glob(scenarios.Files, "*.yaml") // The pattern is valid.
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, ".yaml")
	}
	return names
}

// Read returns the built-in scenario called name, or else the one in the file at that path.
func Read(name string) (*Scenario, error) {
	scenario := &Scenario{Name: name, DrainTimeout: 30 * time.Second}
	file, err := decodeScenario(name, scenario)
	if err != nil {
		return nil, err
	}
	for index := range scenario.Services {
		scenario.Services[index].Failover = scenario.Services[index].Failover || scenario.Failover
	}
	if err := validateScenario(scenario, file); err != nil {
		return nil, err
	}
	for index, load := range scenario.Loads {
		if load.Rate > 0 {
			scenario.Loads[index].Schedule = workload.Schedule{{Duration: scenario.Duration, Rate: load.Rate}}
		}
	}
	return scenario, nil
}

func decodeScenario(name string, scenario *Scenario) (*yamlfile.File, error) {
	if content, err := scenarios.Files.ReadFile(name + ".yaml"); err == nil {
		return yamlfile.Decode(name, content, scenario)
	}
	if _, err := os.Stat(name); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("scenario %q is neither a file nor one of freight, %s", name, strings.Join(ListBuiltIn(), ", "))
	}
	return yamlfile.Load(name, scenario)
}

// SetDuration scales the phases of the loads and the offsets of the faults to duration. Rates, and the
// lengths and intervals of faults, stay as they are.
func (s *Scenario) SetDuration(duration time.Duration) error {
	if duration <= 0 || duration > maxDuration {
		return fmt.Errorf("duration is %s; it must be positive and at most %s", duration, maxDuration)
	}
	factor := float64(duration) / float64(s.Duration)
	scaleOffset := func(offset *time.Duration) { *offset = time.Duration(float64(*offset) * factor) }
	for _, load := range s.Loads {
		for index := range load.Schedule {
			scaleOffset(&load.Schedule[index].Duration)
		}
	}
	for index := range s.Faults {
		scaleOffset(&s.Faults[index].At)
		scaleOffset(&s.Faults[index].Until)
	}
	scaleOffset(&s.WarmUp)
	s.Duration = duration
	return nil
}

// GetService returns the service called name, which must exist.
func (s *Scenario) GetService(name string) Service {
	return s.Services[slices.IndexFunc(s.Services, func(service Service) bool { return service.Name == name })]
}

// MultiplyRates multiplies every arrival rate by factor.
func (s *Scenario) MultiplyRates(factor float64) error {
	if !(factor > 0 && factor <= maxRateFactor) {
		return fmt.Errorf("rate factor is %v; it must be positive and at most %d", factor, maxRateFactor)
	}
	for _, load := range s.Loads {
		for index, phase := range load.Schedule {
			load.Schedule[index].Rate *= factor
			if phase.EndRate != nil {
				*phase.EndRate *= factor
			}
		}
	}
	return nil
}
