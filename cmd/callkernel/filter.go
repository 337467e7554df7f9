package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// filterFlags are the flags that select records.
type filterFlags struct {
	filter                         adminapi.Filter
	stateNames                     []string
	labels                         []string
	errorCodes, excludedErrorCodes []string
}

var (
	searchFlagNames = []string{"label", "routing-key", "idempotency-key", "search"}
	errorFlagNames  = []string{"error-code", "exclude-error-code"}
	filterFlagNames = slices.Concat([]string{"state", "method", "peer", "older-than", "newer-than"}, searchFlagNames, errorFlagNames)
)

func (f *filterFlags) registerFlags(command *cobra.Command) {
	stateNames := []string{"open", "all", "pending", "running", "in_doubt", "done", "failed", "cancelled"}
	command.Flags().StringSliceVar(&f.stateNames, "state", []string{"open"}, "select these `STATES`: "+strings.Join(stateNames, ", "))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("state", cobra.FixedCompletions(stateNames, cobra.ShellCompDirectiveNoFileComp)))
	f.registerConditionFlags(command)
}

// registerConditionFlags registers all flags but --state.
func (f *filterFlags) registerConditionFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.filter.Method, "method", "", "select `SERVICE.NAME`, timer:NAME, or a prefix followed by *")
	flags.StringVar(&f.filter.Peer, "peer", "", "select calls to, or runs from, this `INSTANCE`")
	flags.DurationVar(&f.filter.MinAge, "older-than", 0, "select calls created at least this long ago")
	flags.DurationVar(&f.filter.MaxAge, "newer-than", 0, "select calls created at most this long ago")
	flags.StringSliceVar(&f.errorCodes, "error-code", nil, "select calls whose latest error has one of these `CODES`")
	flags.StringSliceVar(&f.excludedErrorCodes, "exclude-error-code", nil, "omit calls whose latest error has one of these `CODES`")
	flags.StringArrayVar(&f.labels, "label", nil, "select calls with the label `NAME=VALUE`; can be repeated")
	flags.StringVar(&f.filter.RoutingKey, "routing-key", "", "select calls with this routing `KEY`")
	flags.StringVar(&f.filter.IdempotencyKey, "idempotency-key", "", "select calls with this idempotency `KEY`")
	flags.StringVar(&f.filter.Search, "search", "", "select calls with a key or any label that equals `VALUE`")
}

// parseLabels returns nil for no arguments of --label.
func parseLabels(arguments []string) (labels map[string]string, _ error) {
	for _, argument := range arguments {
		name, value, hasValue := strings.Cut(argument, "=")
		if !hasValue {
			return nil, newExitError(exitUsage, "--label %q is not NAME=VALUE", argument)
		}
		if _, isRepeated := labels[name]; isRepeated {
			return nil, newExitError(exitUsage, "--label NAME=VALUE repeats the name %q, but a call has one value per label; use one command per value", name)
		}
		if labels == nil {
			labels = map[string]string{}
		}
		labels[name] = value
	}
	return labels, nil
}

// buildFilter selects timers only by their name or as in doubt, since they are old and open by design.
func (f *filterFlags) buildFilter(c *cli) (adminapi.Filter, error) {
	filter := f.filter
	filter.ErrorCodes, filter.ExcludedErrorCodes = parseCodes(f.errorCodes), parseCodes(f.excludedErrorCodes)
	if err := c.rejectServiceAsPeer(filter.Peer); err != nil {
		return filter, err
	}
	var err error
	if filter.Labels, err = parseLabels(f.labels); err != nil {
		return filter, err
	}
	for _, name := range f.stateNames {
		states, err := parseStates(name)
		if err != nil {
			return filter, err
		}
		filter.States = append(filter.States, states...)
	}
	filter.Kinds = []adminapi.Kind{adminapi.KindCall}
	if strings.HasPrefix(filter.Method, "timer:") || slices.Equal(filter.States, []base.State{base.StateInDoubt}) {
		filter.Kinds = append(filter.Kinds, adminapi.KindTimer)
	}
	return filter, filter.Validate()
}

// rejectServiceAsPeer refuses a service name, which would match no call. Other unlisted names are valid,
// because records outlive an instance's directory entry.
func (c *cli) rejectServiceAsPeer(peer string) error {
	if peer == "" || c.directoryFile == "" {
		return nil
	}
	snapshot, err := c.loadDirectory()
	if err != nil {
		return err
	}
	if _, isInstance := snapshot.GetInstance(peer); !isInstance && len(snapshot.ListServiceNames(peer)) > 0 {
		return newExitError(exitUsage, "--peer %q is a service, not an instance; use --method '%s.*'", peer, peer)
	}
	return nil
}

func parseStates(name string) ([]base.State, error) {
	switch name = strings.ReplaceAll(strings.ToLower(strings.TrimSpace(name)), "-", "_"); name {
	case "open":
		return adminapi.OpenStates, nil
	case "all":
		return append([]base.State{base.StateDone, base.StateFailed, base.StateCancelled}, adminapi.OpenStates...), nil
	default:
		states := make([]base.State, 1)
		return states, states[0].UnmarshalText([]byte(name))
	}
}

func parseCodes(texts []string) (codes []base.Code) {
	for _, text := range texts {
		codes = append(codes, base.Code(strings.TrimSpace(text)))
	}
	return codes
}
