package instance

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// Files in the history directory.
const (
	ManifestFile = "manifest.json"
	// StartTimeFile appears once the start of the load is fixed.
	StartTimeFile = "start-time.json"
	// ResolutionsFile holds the checker.Resolutions of the calls in doubt.
	ResolutionsFile = "resolutions.json"
)

// Manifest describes one host's share of a run.
type Manifest struct {
	scenario.Plan

	HostIndex, HostCount int
	// Layout holds the databases and certificates.
	Layout deployment.Layout
	// HistoryDirectory holds the manifest and everything else that the testbed records.
	HistoryDirectory string
	ProfileCPU       bool
}

// ReadManifest reads the manifest in historyDirectory, which may have been moved since the run.
func ReadManifest(historyDirectory string) (*Manifest, error) {
	manifest := new(Manifest)
	if err := ReadJSON(filepath.Join(historyDirectory, ManifestFile), manifest); err != nil {
		return nil, err
	}
	if manifest.HostIndex < 0 || manifest.HostIndex >= manifest.HostCount {
		return nil, fmt.Errorf("%s in %s was not written by the testbed", ManifestFile, historyDirectory)
	}
	if string(manifest.Layout) == manifest.HistoryDirectory {
		manifest.Layout = deployment.Layout(historyDirectory)
	}
	manifest.HistoryDirectory = historyDirectory
	return manifest, nil
}

// GetPath returns a path in the history directory.
func (m *Manifest) GetPath(elements ...string) string {
	return filepath.Join(m.HistoryDirectory, filepath.Join(elements...))
}

// GetObservationsPath returns the path of the log of what the instance's processes observed.
func (m *Manifest) GetObservationsPath(name string) string { return m.GetPath(name, "observations") }

// ListLocalInstances returns the names of this host's instances.
func (m *Manifest) ListLocalInstances() []string {
	return m.ListHostInstances(m.HostIndex)
}

// ReadStartTime returns the start of the load, or fs.ErrNotExist while that is not fixed.
func (m *Manifest) ReadStartTime() (start time.Time, err error) {
	err = ReadJSON(m.GetPath(StartTimeFile), &start)
	return start, err
}

// GetRunID returns a digest that is the same on the hosts of the run that starts at start, and on no others.
func (m *Manifest) GetRunID(start time.Time) string {
	plan := m.Plan
	plan.Name = "" // The path of the scenario file may differ between hosts.
	digest := sha256.New()
	_ = json.NewEncoder(digest).Encode([]any{plan, m.HostCount, start.UTC()}) // A valid plan can be encoded.
	return hex.EncodeToString(digest.Sum(nil)[:16])
}

// BuildConfig returns the kernel configuration of the instance called name.
func (m *Manifest) BuildConfig(name string) (callkernel.Config, error) {
	directory, err := callkernel.LoadDirectory(m.Layout.DirectoryFile())
	config := m.Layout.BuildConfig(name, directory)
	config.Retention, config.RetentionBytes = m.Retention, m.RetentionBytes
	return config, err
}
