package instance

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/dnsserver"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/witness"
)

// Files in the history directory.
const (
	ManifestFile = "manifest.json"
	// StartTimeFile appears once the start of the load is fixed.
	StartTimeFile = "start-time.json"
	// ResolutionsFile holds the checker.Resolutions of the calls in doubt.
	ResolutionsFile = "resolutions.json"
	// LogFile holds the standard error of a node's processes, in the subdirectory of the node.
	LogFile = "stderr.log"

	// Each activation has a file with each of these prefixes in the subdirectory of its instance.
	observationsPrefix = "observations"
	activationPrefix   = "activation"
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
	// DNSAddress is that of this host's DNS server, if a service uses one.
	DNSAddress string
	// ListenAddresses holds the addresses of the nodes that only that server lists.
	ListenAddresses map[string]string
	// Witnesses has no address in a run on one host.
	Witnesses witness.Ring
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

// GetObservationsPath returns the path of the log of the activation of the instance called name that was opened at
// openedAt.
func (m *Manifest) GetObservationsPath(name string, openedAt time.Time) string {
	return m.GetPath(name, fmt.Sprintf("%s-%020d", observationsPrefix, openedAt.UnixNano()))
}

// listFiles returns the sorted paths of the files of the instance called name that start with prefix.
func (m *Manifest) listFiles(name, prefix string) (paths []string, err error) {
	entries, err := os.ReadDir(m.GetPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			paths = append(paths, m.GetPath(name, entry.Name()))
		}
	}
	return paths, err
}

// ListLocalNodes returns this host's nodes.
func (m *Manifest) ListLocalNodes() []scenario.Node { return m.ListHostNodes(m.HostIndex) }

// FindPartlyObservedInstances returns the set of instances whose observations can be missing from the host that
// checks them, because they can move between hosts or outlive one.
func (m *Manifest) FindPartlyObservedInstances() map[string]bool {
	isPartlyObserved := make(map[string]bool)
	for _, planned := range m.Instances {
		if service := m.GetService(planned.Service); m.HostCount > 1 && (service.IsReplicated() || service.HasMovableInstances()) {
			isPartlyObserved[planned.Name] = true
		}
	}
	return isPartlyObserved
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

// BuildConfig returns the kernel configuration of the node called name.
func (m *Manifest) BuildConfig(name string) (callkernel.Config, error) {
	directory, err := callkernel.LoadDirectory(m.Layout.DirectoryFile())
	config := m.Layout.BuildConfig(name, directory)
	config.Retention, config.RetentionBytes = m.Retention, m.RetentionBytes
	config.ListenAddress = m.ListenAddresses[name]
	if m.DNSAddress != "" {
		config.Resolver = dnsserver.NewResolver(m.DNSAddress)
	}
	return config, err
}
