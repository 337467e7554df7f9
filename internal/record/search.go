package record

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// SearchTerms selects the calls that have all of its fields. A zero field is no condition.
type SearchTerms struct {
	Labels     map[string]string
	RoutingKey string
	// IdempotencyKey needs Method, since that is the scope of a key.
	IdempotencyKey string
	// Method is "SERVICE.NAME".
	Method string
}

// IsEmpty reports whether no index narrows the search.
func (t *SearchTerms) IsEmpty() bool {
	return len(t.Labels) == 0 && t.RoutingKey == "" && t.IdempotencyKey == ""
}

// Validate checks the fields.
func (t *SearchTerms) Validate() error {
	for _, name := range slices.Sorted(maps.Keys(t.Labels)) {
		if err := base.ValidateLabel(name, t.Labels[name]); err != nil {
			return err
		}
	}
	if t.IdempotencyKey != "" && (t.Method == "" || t.Method[len(t.Method)-1] == '*') {
		return base.Errorf(base.CodeInvalidArgument, "a search by idempotency key needs the method as SERVICE.NAME, since each method has its own keys")
	}
	return nil
}

// MatchesOptions reports whether options has the labels and the routing key.
func (t *SearchTerms) MatchesOptions(options *CallOptions) bool {
	for name, value := range t.Labels {
		if options == nil || options.Labels[name] != value {
			return false
		}
	}
	return t.RoutingKey == "" || options != nil && options.RoutingKey == t.RoutingKey
}

// FormatCallKey returns the stored form of the idempotency key of a call.
func FormatCallKey(method base.MethodName, key string) string {
	return method.Service + "/" + method.Name + "/" + key
}
