package fencing

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A peer that has missed a retirement fences the empty successor if it answers before one that knows of it. So each Open of a new
// database with such a fence verifies again. The fence applies at the end of that, unless a peer has retired the incarnation that it names.

// otherIncarnationText is part of stored fences, so it never changes.
const otherIncarnationText = "knows the instance by incarnation"

func (g *Guard) describeOtherIncarnation(seen base.Incarnation) string {
	return fmt.Sprintf("%s %s, but this database is %s", otherIncarnationText, seen, g.Meta.Incarnation)
}

func (g *Guard) hasRefutableFence() bool {
	return !g.Meta.Confirmed && !g.IsRecovering && !g.IsCopy() && strings.Contains(g.Meta.Fence, otherIncarnationText)
}

// hasFenceFor reports whether the retirement of incarnation would refute the stored fence.
func (g *Guard) hasFenceFor(incarnation base.Incarnation) bool {
	return g.hasRefutableFence() && strings.HasSuffix(g.Meta.Fence, g.describeOtherIncarnation(incarnation))
}

// IsFenceRefuted reports whether hello shows that Meta.Fence comes from a peer that has missed a retirement.
func (g *Guard) IsFenceRefuted(hello *wire.Hello) bool {
	return g.reason == "" && slices.ContainsFunc(hello.Retired, g.hasFenceFor)
}
