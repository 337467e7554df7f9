package record

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// SearchTerms selects the calls that have all of its fields. A zero field is no condition.
type SearchTerms struct {
	Labels                     map[string]string
	RoutingKey, IdempotencyKey string
	// AnyValue is the routing key, the idempotency key or the value of a label.
	AnyValue string
}

// ListValues returns the values to look up in the search index, in a fixed order.
func (t *SearchTerms) ListValues() []string {
	values := append(slices.Sorted(maps.Values(t.Labels)), t.RoutingKey, t.IdempotencyKey, t.AnyValue)
	return slices.DeleteFunc(values, func(value string) bool { return value == "" })
}

// IsEmpty reports whether no index narrows the search.
func (t *SearchTerms) IsEmpty() bool {
	return len(t.Labels) == 0 && t.RoutingKey == "" && t.IdempotencyKey == "" && t.AnyValue == ""
}

// Validate checks the labels.
func (t *SearchTerms) Validate() error {
	for _, name := range slices.Sorted(maps.Keys(t.Labels)) {
		if err := base.ValidateLabel(name, t.Labels[name]); err != nil {
			return err
		}
	}
	return nil
}

// Matches reports whether a call with options, which may be nil, has the terms.
func (t *SearchTerms) Matches(options *CallOptions) bool {
	if options == nil {
		return t.IsEmpty()
	}
	for name, value := range t.Labels {
		if options.Labels[name] != value {
			return false
		}
	}
	own := SearchTerms{Labels: options.Labels, RoutingKey: options.RoutingKey, IdempotencyKey: options.IdempotencyKey}
	return (t.RoutingKey == "" || t.RoutingKey == own.RoutingKey) && (t.IdempotencyKey == "" || t.IdempotencyKey == own.IdempotencyKey) &&
		(t.AnyValue == "" || slices.Contains(own.ListValues(), t.AnyValue))
}
