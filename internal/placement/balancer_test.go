package placement

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var balancedNodes = []string{"a", "b", "c"}

// runBalancer returns the moves of an instance that uses instanceCores of the two cores of its host, and the final leader.
func runBalancer(seed uint64, instanceCores float64, getIdleShare func(node string, now time.Duration) float64) (moveCount int, leader string) {
	var balancer Balancer
	leader, random := "a", rand.New(rand.NewPCG(seed, 0))
	for now := time.Second; now < time.Hour; now += 4 * time.Second {
		loads := map[string]Load{}
		for _, node := range balancedNodes {
			load := Load{CoreCount: 2, IdleShare: getIdleShare(node, now)}
			if node == leader {
				load.IdleShare, load.InstanceCores = max(load.IdleShare-instanceCores/2, 0), instanceCores
			}
			loads[node] = load
		}
		if balancer.Update(now, balancedNodes, loads, random); balancer.Candidate != "" {
			balancer.ConfirmMove("a")
			moveCount++
		}
		if leader = balancer.Delegate; leader == "" {
			leader = "a"
		}
	}
	return moveCount, leader
}

func TestConstantLoadsCauseAtMostOneMove(t *testing.T) {
	random, movedCount := rand.New(rand.NewPCG(1, 1)), 0
	for seed := range uint64(500) {
		idleShares := map[string]float64{"a": random.Float64() / 2, "b": random.Float64(), "c": random.Float64()}
		instanceCores := random.Float64()
		moveCount, leader := runBalancer(seed, instanceCores, func(node string, _ time.Duration) float64 { return idleShares[node] })
		assert.LessOrEqual(t, moveCount, 1, "%v, %v cores", idleShares, instanceCores)
		if movedCount += moveCount; moveCount > 0 {
			assert.Equal(t, max(idleShares["b"], idleShares["c"]), idleShares[leader])
			assert.Greater(t, idleShares[leader], idleShares["a"])
		}
	}
	assert.Greater(t, movedCount, 100)
}

func TestInstanceThatSaturatesAnyHostStays(t *testing.T) {
	moveCount, _ := runBalancer(1, 1.9, func(string, time.Duration) float64 { return 1 })
	assert.Zero(t, moveCount)
}

func TestShortBurstsMoveNoInstance(t *testing.T) {
	moveCount, _ := runBalancer(1, 0.1, func(node string, now time.Duration) float64 {
		if node == "a" && now%(20*time.Second) < 10*time.Second {
			return 0
		}
		return 0.8
	})
	assert.Zero(t, moveCount)
}

func TestMoveDelayGrowsWithPeerCount(t *testing.T) {
	measureDelay := func(peerCount int) (delay time.Duration) {
		balancer, random := Balancer{Instance: "trucks.0"}, rand.New(rand.NewPCG(1, 0))
		loads := map[string]Load{"a": {PeerCounts: map[string]int{"trucks.0": peerCount, "trucks.1": 1000}}, "b": {IdleShare: 1}}
		for ; balancer.Candidate == ""; delay += 100 * time.Millisecond {
			balancer.Update(time.Second+delay, balancedNodes, loads, random)
		}
		return delay
	}
	assert.InDelta(t, 4*measureDelay(0), measureDelay(3*peersPerDelay), float64(time.Second))
}
