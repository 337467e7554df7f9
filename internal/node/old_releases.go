package node

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// checkRelease refuses the sender of received if its release is older than b445def9. It requires the mutex.
func (n *Node) checkRelease(received *report) error {
	if received.DatabaseFormat >= record.Format7 {
		delete(n.members.refusalTimes, received.Node)
		return nil
	}
	err := base.Errorf(base.CodeUnsupportedVersion, "node %s is refused, because %s", received.Node, base.UpgradeStep)
	if !slices.Contains(n.listRefusedNodes(), received.Node) {
		n.logger.Error("a node of an old release is refused", "peer", received.Node, "error", err)
	}
	n.members.refusalTimes[received.Node] = n.getTime()
	return err
}

// checkReportFrame implements mux.Options.CheckReport.
func (n *Node) checkReportFrame(frame []byte) (isReport bool, err error) {
	var received report
	if isReport = json.Unmarshal(frame, &received) == nil && base.ValidateName("node", received.Node) == nil; isReport {
		n.update(func() { err = n.checkRelease(&received) })
	}
	return isReport, err
}

// listRefusedNodes returns the sorted nodes that checkRelease has refused within absenceTimeout, and forgets the others.
func (n *Node) listRefusedNodes() []string {
	maps.DeleteFunc(n.members.refusalTimes, func(_ string, refusalTime time.Duration) bool { return n.getTime()-refusalTime > absenceTimeout })
	return slices.Sorted(maps.Keys(n.members.refusalTimes))
}

// explainRefusedNodes returns "" if there are none.
func (n *Node) explainRefusedNodes() string {
	names := n.listRefusedNodes()
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("These nodes are refused: %s, because %s.", formatNames(names), base.UpgradeStep)
}
