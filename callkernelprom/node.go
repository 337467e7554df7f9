package callkernelprom

import (
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gulmarfreight/callkernel"
)

// instanceLabel is not "instance", which Prometheus gives to each scraped process.
const instanceLabel = "instance_name"

var (
	nodeReplicasMetric = declareMetric("node_replicas", "Replicas that the node holds.")
	nodeProblemMetric  = declareMetric("node_has_problem", "1 while the node lacks instances that its service should have.")
	healthScoreMetric  = declareMetric("node_health_score_seconds", "Time that the node's disk, network and CPU add to a commit.")
	nodeSlowMetric     = declareMetric("node_is_slow", "1 while the node's health score is much higher than those of the other replicas.")
	nodeSyncsMetric    = declareMetric("node_syncs_total", "Syncs of the node's replication log and replicas.")
	takeoversMetric    = declareMetric("node_takeovers_total", "Times that the node has begun to run an instance.")
	failoversMetric    = declareMetric("node_failovers_total", "Takeovers from a node that did not hand the instance over.")

	hasLeaderMetric = declareMetric("replica_has_leader", "1 if the node knows a leader of the instance.", instanceLabel)
	isLeaderMetric  = declareMetric("replica_is_leader", "1 if the node leads the instance.", instanceLabel)
	isRunningMetric = declareMetric("replica_is_running", "1 if the node runs the instance.", instanceLabel)
	termMetric      = declareMetric("replica_term", "Election term of the instance, which rises with each change of leader.", instanceLabel)

	copiesMetric        = declareMetric("instance_copies", "Current voters of an instance that the node leads.", instanceLabel)
	desiredCopiesMetric = declareMetric("instance_desired_copies", "Copies that an instance which the node leads should have.", instanceLabel)
	lagMetric           = declareMetric("replica_lag_entries", "Commits that a replica lacks, as its leader knows.", instanceLabel, "replica_node")
	respondingMetric    = declareMetric("replica_is_responding", "1 if a replica responds to its leader.", instanceLabel, "replica_node")

	archiveLagMetric    = declareMetric("archive_lag_seconds", "Age of the oldest commit that cannot be restored from the archive.", instanceLabel)
	archiveGapsMetric   = declareMetric("archive_gaps_total", "Times that the node could not continue the archive of an instance.")
	archiveErrorsMetric = declareMetric("archive_errors_total", "Failed requests to the archive's store.")
	archiveBytesMetric  = declareMetric("archive_written_bytes_total", "Size of the segments and base copies that the node has written.")
)

type nodeCollector struct{ node *callkernel.Node }

// NewNodeCollector returns a collector that reads the statistics of node, and of each kernel that it runs, at each
// scrape. A kernel's metrics have the label "instance_name". It adds no work to a call.
func NewNodeCollector(node *callkernel.Node) prometheus.Collector { return nodeCollector{node} }

// NewNodeHandler serves the metrics of node, the process and the Go runtime. It suits admin.Options.Metrics
// in a service that has no registry of its own.
func NewNodeHandler(node *callkernel.Node) http.Handler { return newHandler(NewNodeCollector(node)) }

// Describe declares no metric, since the constant label of each kernel is not known in advance.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(output chan<- prometheus.Metric) {
	metricSink(output).addNode(c.node.GetStats())
	var group sync.WaitGroup
	for _, k := range c.node.ListKernels() {
		group.Go(func() {
			prometheus.WrapCollectorWith(prometheus.Labels{instanceLabel: k.Instance().Name}, collector{kernel: k}).Collect(output)
		})
	}
	group.Wait()
}

func (s metricSink) addNode(stats callkernel.NodeStats) {
	s.addGauge(nodeReplicasMetric, float64(len(stats.Replicas)))
	s.addFlag(nodeProblemMetric, stats.Problem != "")
	s.addGauge(healthScoreMetric, stats.Health.Score.Seconds())
	s.addFlag(nodeSlowMetric, stats.Health.IsSlow)
	s.addCounter(nodeSyncsMetric, stats.Syncs)
	s.addCounter(takeoversMetric, stats.Takeovers)
	s.addCounter(failoversMetric, stats.Failovers)
	if stats.Archive != nil {
		s.addCounter(archiveGapsMetric, stats.Archive.Gaps)
		s.addCounter(archiveErrorsMetric, stats.Archive.Errors)
		s.addCounter(archiveBytesMetric, stats.Archive.BytesWritten)
	}
	for _, replica := range stats.Replicas {
		if replica.Archive != nil {
			s.addGauge(archiveLagMetric, replica.Archive.Lag.Seconds(), replica.Instance)
		}
		isLeader := replica.Leader == stats.Node
		s.addFlag(hasLeaderMetric, replica.Leader != "", replica.Instance)
		s.addFlag(isLeaderMetric, isLeader, replica.Instance)
		s.addFlag(isRunningMetric, replica.Running, replica.Instance)
		s.addGauge(termMetric, float64(replica.Term), replica.Instance)
		if !isLeader {
			continue
		}
		s.addGauge(copiesMetric, float64(replica.Copies), replica.Instance)
		s.addGauge(desiredCopiesMetric, float64(replica.DesiredCopies), replica.Instance)
		for _, member := range replica.Members {
			if !member.LagUnknown {
				s.addGauge(lagMetric, float64(member.LagEntries), replica.Instance, member.Node)
			}
			s.addFlag(respondingMetric, member.Responding, replica.Instance, member.Node)
		}
	}
}
