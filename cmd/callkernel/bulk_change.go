package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
)

// bulkChange describes a command that changes the calls that ids or a filter select.
type bulkChange struct{ verb, filterExample string }

// validateSelection requires either ids or a filter, and for a filter that isAllowed is set by --dry-run or --yes.
func (c bulkChange) validateSelection(command *cobra.Command, ids []string, maxAge time.Duration, isAllowed bool) error {
	switch hasFilter := slices.ContainsFunc(filterFlagNames, command.Flags().Changed); {
	case hasFilter == (len(ids) > 0):
		return fmt.Errorf("pass either call ids or a filter, such as %s", c.filterExample)
	case command.Flags().Changed("newer-than") && maxAge == 0:
		return errors.New("--newer-than 0s selects no call")
	case hasFilter && !isAllowed:
		return fmt.Errorf("a %[1]s by filter needs --dry-run to list the calls, or --yes to %[1]s them", c.verb)
	}
	return nil
}
