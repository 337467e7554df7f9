// Package scenarios embeds the testbed's built-in scenario files.
package scenarios

import "embed"

// Files holds NAME.yaml for each built-in scenario.
//
//go:embed *.yaml
var Files embed.FS
