package callkernelprom_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelprom"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var chargeMethod = callkernel.NewMethod[int, int]("payments", "charge", callkernel.WithOptionalRoutingKey())

// startCluster returns after one call from the first node is done.
func startCluster(t *testing.T, names ...string) *kerneltest.Cluster {
	cluster := kerneltest.NewCluster(t, names...)
	for _, node := range cluster.Nodes[1:] {
		node.Register = func(k *callkernel.Kernel) {
			chargeMethod.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, amount int) (int, error) { return amount, nil },
				callkernel.WithRateLimit(600, time.Minute))
		}
	}
	require.NoError(t, cluster.Directory.ReplaceWithServices(nil, cluster.Directory.ListInstances()...)) // Three nodes replicate.
	archiveDirectory := t.TempDir()
	var group sync.WaitGroup
	for _, node := range cluster.Nodes {
		node.Config.Archive = &callkernel.ArchiveConfig{Directory: archiveDirectory}
		group.Go(node.Start)
	}
	group.Wait()
	_, err := kerneltest.CallAndWait(cluster.Nodes[0], chargeMethod, 1)
	require.NoError(t, err)
	return cluster
}

func scrapeMetrics(node *kerneltest.Node) string {
	recorder := httptest.NewRecorder()
	callkernelprom.NewHandler(node.Kernel).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return recorder.Body.String()
}

func TestMetricsFollowCalls(t *testing.T) {
	cluster := startCluster(t, "web-1", "payments-1")
	caller, callee := cluster.Nodes[0], cluster.Nodes[1]
	assert.Contains(t, scrapeMetrics(callee), `callkernel_runs_finished_total{method="payments.charge",state="done"} 1`+"\n")
	assert.Contains(t, scrapeMetrics(callee), `callkernel_rate_limit_permits_total{limit="payments.charge",source="own"} 1`+"\n")
	assert.Contains(t, scrapeMetrics(callee), `callkernel_rate_limit_per_second{limit="payments.charge"} 10`+"\n")
	callee.Stop()
	assert.Contains(t, scrapeMetrics(callee), "\ncallkernel_up 0\n")
	kerneltest.WaitUntil(t, "the caller is disconnected", func() bool { return !caller.GetStats().Peers[0].Connected })
	kerneltest.Call(caller, chargeMethod, 2, callkernel.WithRoutingKey("customer"))
	kerneltest.WaitUntil(t, "a dial has failed", func() bool { return caller.GetStats().Peers[0].LastError != "" })
	metrics := scrapeMetrics(caller)
	for _, line := range []string{
		`up 1`,
		`mode{mode="active"} 1`,
		`calls_started_total{method="payments.charge"} 2`,
		`calls_finished_total{method="payments.charge",state="done"} 1`,
		`call_duration_seconds_bucket{method="payments.charge",le="131.072"} 1`,
		`open_calls{method="payments.charge",phase="backlog"} 1`,
		`peers{state="unreachable"} 1`,
	} {
		assert.Contains(t, metrics, "\ncallkernel_"+line+"\n")
	}
}

func TestSeriesCountIsIndependentOfPeerCount(t *testing.T) {
	small := callkernelprom.NewCollector(startCluster(t, "web-1", "payments-1").Nodes[0].Kernel)
	large := callkernelprom.NewCollector(startCluster(t, "web-1", "payments-1", "payments-2", "payments-3").Nodes[0].Kernel)
	assert.Equal(t, testutil.CollectAndCount(small), testutil.CollectAndCount(large))
	problems, err := testutil.CollectAndLint(large)
	require.NoError(t, err)
	assert.Empty(t, problems)
}

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	rules, err := os.ReadFile("alerts.yml")
	require.NoError(t, err)
	cluster := startCluster(t, "web-1", "payments-1", "payments-2", "payments-3")
	metrics := scrapeMetrics(cluster.Nodes[0]) + scrapeMetrics(cluster.Nodes[1])
	selectors := regexp.MustCompile(`(callkernel_\w+)(?:\{(\w+="\w+")\})?`).FindAllStringSubmatch(string(rules), -1)
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		assert.Regexp(t, `\n`+selector[1]+`\b.*`+selector[2], metrics)
	}
}

func TestAlertRulesFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool on PATH")
	}
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts_test.yml").CombinedOutput()
	assert.NoError(t, err, "%s", output)
}
