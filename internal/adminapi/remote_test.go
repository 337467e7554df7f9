package adminapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// locateOnNode locates the instance payments.0 of a service whose only node answers with the replica that getReplica returns.
func locateOnNode(t *testing.T, getReplica func(requestCount int64) base.ReplicaStats) (requestCount int64, _ error) {
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		replica := getReplica(requests.Add(1))
		replica.Instance = "payments.0"
		writer.Header().Set("Content-Type", "application/json")
		// The client reports a failed write.
		_ = json.NewEncoder(writer).Encode(base.NodeStats{Node: "payments-1", Service: "payments", Replicas: []base.ReplicaStats{replica}})
	}))
	defer server.Close()
	snapshot, err := directory.NewWithServices([]directory.Service{{Name: "payments", Instances: 1, Replicas: 1}},
		directory.Instance{Name: "payments-1", Service: "payments", Address: "127.0.0.1:7000", AdminAddress: server.Listener.Addr().String()})
	require.NoError(t, err)
	instance, _ := snapshot.GetInstance("payments.0")
	_, _, err = NewRemote(t.Context(), RemoteOptions{Timeout: time.Minute}).locateInstance(t.Context(), &lockChecker{snapshot: snapshot}, instance)
	return requests.Load(), err
}

func TestSearchOutlastsHandover(t *testing.T) {
	t.Parallel()
	_, err := locateOnNode(t, func(requestCount int64) base.ReplicaStats {
		return base.ReplicaStats{Leader: "payments-1", Running: requestCount > 1}
	})
	require.NoError(t, err)
}

func TestSearchEndsIfLeaderDoesNotStartInstance(t *testing.T) {
	t.Parallel()
	_, err := locateOnNode(t, func(int64) base.ReplicaStats { return base.ReplicaStats{Leader: "payments-1"} })
	require.ErrorContains(t, err, "has not started it")
}

func TestSearchIsNotRepeatedForUnresponsiveLeader(t *testing.T) {
	t.Parallel()
	requestCount, err := locateOnNode(t, func(int64) base.ReplicaStats { return base.ReplicaStats{Leader: "payments-2"} })
	require.ErrorContains(t, err, "has not answered")
	require.EqualValues(t, 1, requestCount)
}
