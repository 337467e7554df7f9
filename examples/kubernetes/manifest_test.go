package kubernetes_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/gulmarfreight/callkernel"
)

// resource has the fields of a Kubernetes object on which the availability of a service depends.
type resource struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		ClusterIP                string `yaml:"clusterIP"`
		PublishNotReadyAddresses bool   `yaml:"publishNotReadyAddresses"`
		MaxUnavailable           int    `yaml:"maxUnavailable"`
		Replicas                 int
		PodManagementPolicy      string                `yaml:"podManagementPolicy"`
		UpdateStrategy           struct{ Type string } `yaml:"updateStrategy"`
		Template                 struct {
			Spec struct {
				GracePeriodSeconds int `yaml:"terminationGracePeriodSeconds"`
				Constraints        []struct {
					MaxSkew           int    `yaml:"maxSkew"`
					MinDomains        int    `yaml:"minDomains"`
					TopologyKey       string `yaml:"topologyKey"`
					WhenUnsatisfiable string `yaml:"whenUnsatisfiable"`
				} `yaml:"topologySpreadConstraints"`
				Containers []struct {
					Env            []object
					StartupProbe   object `yaml:"startupProbe"`
					LivenessProbe  object `yaml:"livenessProbe"`
					ReadinessProbe object `yaml:"readinessProbe"`
				}
			}
		}
	}
}

// parseManifest returns the resources by "KIND/NAME", and the services of the directory in the ConfigMap.
func parseManifest(t *testing.T, manifest string) (resources map[string]resource, services []callkernel.Service) {
	resources = map[string]resource{}
	for decoder := yaml.NewDecoder(strings.NewReader(manifest)); ; {
		var decoded resource
		err := decoder.Decode(&decoded)
		if errors.Is(err, io.EOF) {
			return resources, services
		}
		require.NoError(t, err)
		resources[decoded.Kind+"/"+decoded.Metadata.Name] = decoded
		if content, hasDirectory := decoded.Data["directory.yaml"]; hasDirectory {
			path := filepath.Join(t.TempDir(), "directory.yaml")
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			directory, err := callkernel.LoadDirectory(path)
			require.NoError(t, err)
			services = directory.ListServices()
		}
	}
}

func TestFreightManifestHasTheDocumentedSettingsForEachService(t *testing.T) {
	manual, err := os.ReadFile("../../docs/kubernetes.md")
	require.NoError(t, err)
	documented, services := parseManifest(t, string(regexp.MustCompile("(?s)```yaml\n(.*?)```").FindSubmatch(manual)[1]))
	require.Len(t, services, 1)
	assert.Equal(t, "OnDelete", documented["StatefulSet/payments"].Spec.UpdateStrategy.Type)
	assert.Equal(t, "None", documented["Service/payments"].Spec.ClusterIP)
	assert.True(t, documented["Service/payments"].Spec.PublishNotReadyAddresses)
	assert.Equal(t, 1, documented["PodDisruptionBudget/payments"].Spec.MaxUnavailable)
	assert.Contains(t, documented, "Deployment/callkernel-operator")

	manifest, err := os.ReadFile("../freight/kubernetes.yaml")
	require.NoError(t, err)
	example, services := parseManifest(t, string(manifest))
	require.Len(t, services, 4)
	assert.Contains(t, example, "Deployment/callkernel-operator")
	for _, service := range services {
		assert.Equal(t, service.Name+".freight.svc:7000", service.DNS)
		for _, kind := range []string{"Service", "PodDisruptionBudget", "StatefulSet"} {
			assert.Equal(t, documented[kind+"/payments"].Spec, example[kind+"/"+service.Name].Spec, "%s %s", kind, service.Name)
		}
	}
}
