package replay

import (
	"encoding/json"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// DescribeErrorStep returns the operation that has failed and the text of its error. That is empty if the operation
// has to run again, as in a re-drive.
func DescribeErrorStep(step record.Step) (operation record.StepKey, message string) {
	var stored errorRecord
	if json.Unmarshal(step.Value, &stored) == nil && len(stored.Error.Causes) > 0 {
		message = stored.Error.Error()
	}
	return step.GetOperation(), message
}
