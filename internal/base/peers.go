package base

import (
	"fmt"
	"strings"
)

// DescribePeers lists the first few of names for an error message.
func DescribePeers(names []string) string {
	const maxNames = 5
	if len(names) == 1 {
		return "peer " + names[0]
	}
	listed := strings.Join(names[:min(len(names), maxNames)], ", ")
	if len(names) > maxNames {
		listed += ", ..."
	}
	return fmt.Sprintf("%d peers (%s)", len(names), listed)
}
