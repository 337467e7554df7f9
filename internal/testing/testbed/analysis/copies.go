package analysis

import (
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

// listUnsafeDeletions describes each instance that was left with less than a majority of its copies, by the library or
// by an action that it had reported as safe. One more lost disk can then destroy the instance.
func listUnsafeDeletions(plan *scenario.Plan, copies []*supervisor.CopyRecord, start time.Time) (messages []string) {
	byInstance := make(map[string][]*supervisor.CopyRecord)
	for _, record := range copies {
		byInstance[record.Instance] = append(byInstance[record.Instance], record)
	}
	for _, planned := range plan.Instances {
		replicaCount := plan.GetService(planned.Service).GetReplicaCount()
		for _, deleted := range byInstance[planned.Name] {
			if deleted.To.IsZero() || deleted.IsDestroyed {
				continue
			}
			if remainingCount := countCopies(byInstance[planned.Name], deleted.To); remainingCount <= replicaCount/2 {
				messages = append(messages, fmt.Sprintf("the deletion of the copy on %s at %.1f s left %s with %d of its %d copies",
					deleted.Node, deleted.To.Sub(start).Seconds(), planned.Name, remainingCount, replicaCount))
				break
			}
		}
	}
	return messages
}

func countCopies(copies []*supervisor.CopyRecord, moment time.Time) (copyCount int) {
	for _, record := range copies {
		if !record.From.After(moment) && (record.To.IsZero() || record.To.After(moment)) {
			copyCount++
		}
	}
	return copyCount
}
