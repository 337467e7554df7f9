package callkernelhttp

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSchemaOfPredefinedTypeFollowsOptionString(t *testing.T) {
	type request struct {
		Quoted       time.Duration `json:",string"`
		QuotedNumber json.Number   `json:",string"`
		Plain        time.Duration
	}
	properties := newSchemaBuilder(nil).describeComposite(reflect.TypeFor[request]()).Properties
	for name, expected := range map[string]string{"Quoted": "string", "QuotedNumber": "string", "Plain": "integer"} {
		require.Equal(t, expected, properties[name].Type, name)
	}
}
