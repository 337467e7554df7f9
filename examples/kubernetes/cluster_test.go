package kubernetes_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const (
	// nodeSpecVariable makes the test binary run a node, and clusterURLVariable makes it act as kubectl.
	nodeSpecVariable, clusterURLVariable = "ROLLOUT_TEST_NODE", "ROLLOUT_TEST_CLUSTER"
	instanceCount                        = 4
	initialPodCount, maxPodCount         = 3, 5
	// The container of a pod with brokenRevision never starts.
	brokenRevision = "broken"
)

// binDirectory holds the callkernel command, and the link "kubectl" to the test binary.
var binDirectory string

var installCommands = sync.OnceValue(func() error {
	if output, err := exec.Command("go", "build", "-o", binDirectory, "../../cmd/callkernel").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	executable, err := os.Executable()
	return cmp.Or(err, os.Symlink(executable, filepath.Join(binDirectory, "kubectl")))
})

func TestMain(m *testing.M) {
	var err error
	if encoded := os.Getenv(nodeSpecVariable); encoded != "" {
		var spec nodeSpec
		if err = json.Unmarshal([]byte(encoded), &spec); err == nil {
			err = runNode(spec)
		}
	} else if url := os.Getenv(clusterURLVariable); url != "" {
		err = forwardArguments(url)
	} else if binDirectory, err = os.MkdirTemp("", "rollout-test"); err == nil {
		m.Run()
		err = os.RemoveAll(binDirectory)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// forwardArguments is the stand-in for kubectl.
func forwardArguments(url string) error {
	response, err := http.Post(url, "text/plain", strings.NewReader(strings.Join(os.Args[1:], " ")))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(os.Stdout, response.Body); err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return errors.New("command failed")
}

type pod struct {
	revision string
	// process is nil while the container does not run.
	process       *exec.Cmd
	isTerminating bool
}

// cluster stands in for Kubernetes with one StatefulSet, whose policies are OnDelete and Parallel. Each container is a process.
type cluster struct {
	t                  *testing.T
	rootDirectory, url string
	specs              []nodeSpec
	accounts           []string
	terminations       sync.WaitGroup

	// chargeMutex guards chargeCount, which is the number of rows of each account.
	chargeMutex sync.Mutex
	chargeCount int

	// mutex guards the remaining fields.
	mutex                          sync.Mutex
	updateStrategy, updateRevision string
	replicaCount                   int
	pods                           map[int]*pod
	// deletedOrdinals has the pods that have been deleted, in order.
	deletedOrdinals []int
	// unschedulableOrdinals has the pods whose host is down.
	unschedulableOrdinals []int
	// staleReadiness has the pods whose readiness probe has not noticed a change yet.
	staleReadiness map[int]bool
	// killsPods stands for a grace period that ends before Shutdown has moved any replica.
	killsPods bool
}

// startCluster returns an initialized service whose instances have all their copies.
func startCluster(t *testing.T) *cluster {
	if _, err := exec.LookPath("jq"); err != nil || runtime.GOOS != "linux" || testing.Short() {
		t.Skip("the test is long, and needs jq and Linux's loopback addresses")
	}
	t.Parallel()
	require.NoError(t, installCommands())
	c := &cluster{
		t: t, rootDirectory: t.TempDir(), updateStrategy: "OnDelete", updateRevision: "v1", replicaCount: initialPodCount, pods: map[int]*pod{},
		accounts: listAccounts(),
	}
	c.writeDirectory()
	server := httptest.NewServer(c)
	c.url = server.URL
	t.Cleanup(func() {
		server.Close()
		c.terminations.Wait()
		for ordinal := range c.pods {
			c.killContainer(ordinal)
		}
	})
	c.update(c.reconcilePods)
	lock, err := c.runCallkernel("init", serviceName, "--print")
	require.NoError(t, err)
	c.writeFile("directory.yaml."+serviceName+".lock", string(lock))
	kerneltest.WaitUntil(t, "all pods are ready, and status exits with 0", func() bool {
		_, err := c.runCallkernel("status")
		return err == nil && !slices.ContainsFunc(c.specs[:initialPodCount], func(spec nodeSpec) bool { return !probeReadiness(spec) })
	})
	c.chargeEachInstance()
	return c
}

// listAccounts returns one routing key for each instance.
func listAccounts() []string {
	accounts := make([]string, instanceCount)
	for number := 0; slices.Contains(accounts, ""); number++ {
		account := fmt.Sprint("account-", number)
		accounts[callkernel.GetShard(account)*instanceCount/base.ShardCount] = account
	}
	return accounts
}

func (c *cluster) writeDirectory() {
	_, port, err := net.SplitHostPort(kerneltest.ReserveAddress(c.t))
	require.NoError(c.t, err)
	for ordinal := range maxPodCount {
		c.specs = append(c.specs, nodeSpec{
			Name: fmt.Sprint(serviceName, "-", ordinal), RootDirectory: c.rootDirectory, Address: net.JoinHostPort(getPodIP(ordinal), port),
			AdminAddress: kerneltest.ReserveAddress(c.t), APIAddress: kerneltest.ReserveAddress(c.t),
		})
	}
	c.writeFile("directory.yaml",
		fmt.Sprintf(`services: [{name: %s, instances: %d, keyed: true, dns: "pods.test:%s"}]`, serviceName, instanceCount, port))
}

func getPodIP(ordinal int) string { return fmt.Sprint("127.0.0.", 2+ordinal) }

func (c *cluster) writeFile(name, content string) {
	assert.NoError(c.t, system.ReplaceFile(filepath.Join(c.rootDirectory, name), []byte(content), 0o600))
}

// update runs change with the mutex held.
func (c *cluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// reconcilePods creates the missing pods, deletes the surplus ones, and publishes the addresses. The caller holds the mutex.
func (c *cluster) reconcilePods() {
	var createdOrdinals []int
	var hosts, entries []string
	for ordinal, spec := range c.specs {
		if c.pods[ordinal] == nil && ordinal < c.replicaCount {
			c.pods[ordinal], createdOrdinals = &pod{revision: c.updateRevision}, append(createdOrdinals, ordinal)
		} else if c.pods[ordinal] != nil && ordinal >= c.replicaCount {
			c.deletePod(ordinal)
		}
		if c.pods[ordinal] != nil {
			hosts = append(hosts, getPodIP(ordinal))
			entries = append(entries,
				fmt.Sprintf("{name: %s, service: %s, address: %q, admin_address: %q}", spec.Name, serviceName, spec.Address, spec.AdminAddress))
		}
	}
	c.writeFile(filepath.Base(getHostsPath(c.rootDirectory)), strings.Join(hosts, "\n"))
	// The callkernel command uses the system's resolver, so its directory lists the pods instead.
	c.writeFile("operator.yaml", fmt.Sprintf("services: [{name: %s, instances: %d, keyed: true}]\ninstances: [%s]",
		serviceName, instanceCount, strings.Join(entries, ", ")))
	for _, ordinal := range createdOrdinals {
		c.startContainer(ordinal)
	}
}

func (c *cluster) startContainer(ordinal int) {
	if c.pods[ordinal].revision == brokenRevision || slices.Contains(c.unschedulableOrdinals, ordinal) {
		return
	}
	spec, _ := json.Marshal(c.specs[ordinal]) // Strings cannot fail.
	process := exec.Command(os.Args[0])
	process.Env, process.Stderr = append(os.Environ(), nodeSpecVariable+"="+string(spec)), c.t.Output()
	if assert.NoError(c.t, process.Start()) {
		c.pods[ordinal].process = process
	}
}

func (c *cluster) killContainer(ordinal int) {
	if process := c.pods[ordinal].process; process != nil {
		assert.NoError(c.t, process.Process.Kill())
		assert.Error(c.t, process.Wait())
		c.pods[ordinal].process = nil
	}
}

// deletePod terminates a pod in the background. Before the pod is replaced, each instance must commit a call without it.
func (c *cluster) deletePod(ordinal int) {
	deleted := c.pods[ordinal]
	if deleted.isTerminating {
		return
	}
	for otherOrdinal, other := range c.pods {
		assert.False(c.t, other.isTerminating, "pod %d is deleted while pod %d terminates", ordinal, otherOrdinal)
	}
	deleted.isTerminating, c.deletedOrdinals = true, append(c.deletedOrdinals, ordinal)
	if c.killsPods {
		c.killContainer(ordinal)
	}
	process := deleted.process
	c.terminations.Go(func() {
		if process != nil {
			assert.NoError(c.t, process.Process.Signal(syscall.SIGTERM))
			_ = process.Wait() // Without a spare node, Shutdown returns ErrReplicasNeeded.
		}
		c.chargeEachInstance()
		c.update(func() {
			delete(c.pods, ordinal)
			c.reconcilePods()
		})
	})
}

// chargeEachInstance asserts that each instance has a majority, and all its earlier rows.
func (c *cluster) chargeEachInstance() {
	c.chargeMutex.Lock()
	defer c.chargeMutex.Unlock()
	c.chargeCount++
	for _, account := range c.accounts {
		answer := c.submitCall("charge?wait=30s", fmt.Sprint(account, "-", c.chargeCount), account)
		assert.Regexp(c.t, fmt.Sprintf(`"state":"done".*"response":%d\b`, c.chargeCount), answer)
	}
}

// submitCall returns the answer of the first pod that accepts a connection.
func (c *cluster) submitCall(path, idempotencyKey, account string) string {
	ctx, cancel := context.WithTimeout(context.Background(), kerneltest.Timeout)
	defer cancel()
	for _, spec := range c.specs {
		url := "http://" + spec.APIAddress + "/calls/" + serviceName + "." + path
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(strconv.Quote(account)))
		if err != nil {
			return err.Error()
		}
		request.Header.Set("Idempotency-Key", idempotencyKey)
		if response, err := http.DefaultClient.Do(request); err == nil {
			body, err := io.ReadAll(response.Body)
			assert.NoError(c.t, errors.Join(err, response.Body.Close()))
			return string(body)
		}
	}
	return "no pod has answered"
}

func probeReadiness(spec nodeSpec) bool {
	response, err := http.Get("http://" + spec.AdminAddress + "/readyz")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (c *cluster) runCallkernel(args ...string) ([]byte, error) {
	args = append([]string{"--insecure", "--directory", filepath.Join(c.rootDirectory, "operator.yaml")}, args...)
	return exec.Command(filepath.Join(binDirectory, "callkernel"), args...).Output()
}

// ServeHTTP runs one command line of kubectl.
func (c *cluster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	commandLine, _ := io.ReadAll(r.Body) // A truncated one is unknown.
	output, err := c.runKubectl(string(bytes.TrimPrefix(commandLine, []byte("--namespace shop "))))
	if err != nil {
		w.WriteHeader(http.StatusInternalServerError)
	}
	_, _ = w.Write(output)
}

type object = map[string]any

func (c *cluster) runKubectl(commandLine string) ([]byte, error) {
	if args, isExec := strings.CutPrefix(commandLine, "exec deployment/callkernel-operator -- callkernel "); isExec {
		return c.runCallkernel(strings.Fields(args)...)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var number int
	matches := func(format string) bool {
		_, err := fmt.Sscanf(commandLine, format, &number)
		return err == nil
	}
	switch {
	case commandLine == "get statefulset payments --output json":
		return json.Marshal(object{
			"metadata": object{"generation": 1},
			"spec": object{
				"replicas": c.replicaCount, "updateStrategy": object{"type": c.updateStrategy}, "selector": object{"matchLabels": object{"app": serviceName}},
			},
			"status": object{"observedGeneration": 1, "updateRevision": c.updateRevision},
		})
	case commandLine == "get pods --selector app=payments --output json":
		return json.Marshal(object{"items": c.describePods()})
	case matches("delete pod payments-%d --wait=false"):
		c.deletePod(number)
	case matches("scale statefulset payments --replicas %d"):
		c.replicaCount = number
		c.reconcilePods()
	default:
		c.t.Errorf("unknown command: kubectl %s", commandLine)
		return nil, errors.ErrUnsupported
	}
	return nil, nil
}

func (c *cluster) describePods() (items []object) {
	for ordinal, described := range c.pods {
		metadata := object{"name": c.specs[ordinal].Name, "labels": object{"controller-revision-hash": described.revision}}
		if described.isTerminating {
			metadata["deletionTimestamp"] = "2030-01-01T00:00:00Z"
		}
		readiness := "False"
		if isReady, isStale := c.staleReadiness[ordinal]; isReady || !isStale && probeReadiness(c.specs[ordinal]) {
			readiness = "True"
		}
		items = append(items, object{"metadata": metadata, "status": object{"conditions": []object{{"type": "Ready", "status": readiness}}}})
	}
	return items
}
