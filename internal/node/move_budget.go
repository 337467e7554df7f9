package node

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/placement"
)

// A takeover loads the successor and every peer of the instance, which can make further nodes look slow or unreachable. So the moves
// that load can cause share one budget per service. A shutdown, a failure and a change of the placement need none.
//
// A node that spends a move sends a random id to the others. The nodes of a listed service are connected only to their neighbors,
// so they forward each new id. A lost frame makes one node's copy of the budget too large by one move.

// moveFramePrefix precedes the id of a move.
var moveFramePrefix = []byte("move")

// maxKnownMoves exceeds the number of moves that can be spreading at once.
const maxKnownMoves = 256

// moveBudget is the node's copy of the budget. Node.mutex guards it.
type moveBudget struct {
	budget     placement.MoveBudget
	knownMoves []uint64
}

// admitDeparture reports whether an unhealthy node may begin to hand its instances over, and spends one move for all of them.
// No move causes a slow disk, or a broken link between nodes without congestion, so those may overdraw the budget.
func (n *Node) admitDeparture() bool {
	if len(n.listRunningInstances()) == 0 {
		return true
	}
	h := &n.health
	isFault := h.hasUncongestedBrokenLink || h.score.IsSlow && hasSlowDisk(h.score)
	if !isFault && !h.budget.HasMove(n.getTime()) {
		return false
	}
	n.spendMove()
	return true
}

func (n *Node) spendMove() { n.recordMove(n.random.Uint64(), true) }

// receiveMove reports whether frame has a move.
func (n *Node) receiveMove(frame []byte) bool {
	encoded, isMove := bytes.CutPrefix(frame, moveFramePrefix)
	if isMove && len(encoded) >= 8 {
		n.recordMove(binary.LittleEndian.Uint64(encoded), !n.hasInstanceCount)
	}
	return isMove
}

func (n *Node) recordMove(id uint64, mustSend bool) {
	b := &n.health.moveBudget
	if slices.Contains(b.knownMoves, id) {
		return
	}
	b.knownMoves = append(b.knownMoves[max(len(b.knownMoves)+1-maxKnownMoves, 0):], id)
	nodes := n.targets.nodes
	index := slices.IndexFunc(nodes, func(node placement.Node) bool { return node.Name == n.options.Self.Name })
	turn := (id>>1 + uint64(index+1)) % uint64(max(len(nodes), 1))
	if b.budget.RecordMove(n.getTime(), len(nodes), int(turn)); !mustSend {
		return
	}
	frame := binary.LittleEndian.AppendUint64(bytes.Clone(moveFramePrefix), id)
	for _, conn := range n.members.conns {
		if conn.IsOutbound() && conn.report.CountsMoves {
			conn.Send(frame)
		}
	}
}
