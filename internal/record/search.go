package record

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// SearchTerms selects the calls that have all of its fields. A zero field is no condition. The key of an HTTP call matches
// with or without HTTPKeyPrefix.
type SearchTerms struct {
	Labels                     map[string]string
	RoutingKey, IdempotencyKey string
	// AnyValue is the routing key, the idempotency key or the value of a label.
	AnyValue string
}

// ListTerms returns, for each condition in a fixed order, the values of the search index that can satisfy it.
func (t *SearchTerms) ListTerms() (terms [][]string) {
	for _, value := range append(slices.Sorted(maps.Values(t.Labels)), t.RoutingKey) {
		if value != "" {
			terms = append(terms, []string{value})
		}
	}
	for _, key := range []string{t.IdempotencyKey, t.AnyValue} {
		if key != "" {
			terms = append(terms, []string{key, HTTPKeyPrefix + key})
		}
	}
	return terms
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
	hasKey := func(key string) bool {
		return options.IdempotencyKey == key || options.IdempotencyKey == HTTPKeyPrefix+key
	}
	return (t.RoutingKey == "" || t.RoutingKey == options.RoutingKey) && (t.IdempotencyKey == "" || hasKey(t.IdempotencyKey)) &&
		(t.AnyValue == "" || t.AnyValue == options.RoutingKey || hasKey(t.AnyValue) ||
			slices.Contains(slices.Collect(maps.Values(options.Labels)), t.AnyValue))
}
