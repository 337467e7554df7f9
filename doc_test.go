package callkernel_test

import (
	"os/exec"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// "go doc" does not show the fields of an alias, so its doc comment has to list them.
func TestAliasDocumentationListsEveryField(t *testing.T) {
	for _, value := range []any{
		callkernel.Error{}, callkernel.CallInfo{}, callkernel.CancelID{},
		callkernel.Stats{}, callkernel.StorageStats{}, callkernel.MethodStats{}, callkernel.PeerStats{},
		callkernel.FinalCounts{}, callkernel.Histogram{},
		callkernel.RecoverOptions{}, callkernel.RecoveryReport{}, callkernel.RecoveryEntry{}, callkernel.UnreachablePeer{},
	} {
		alias := reflect.TypeOf(value)
		documentation, err := exec.CommandContext(t.Context(), "go", "doc", ".", alias.Name()).Output()
		require.NoError(t, err)
		for field := range alias.Fields() {
			if field.IsExported() {
				require.Regexp(t, `\b`+field.Name+`\b`, string(documentation), "the doc comment of %s lacks a field", alias.Name())
			}
		}
	}
}
