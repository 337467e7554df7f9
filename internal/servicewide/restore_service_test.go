package servicewide

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestForceFollowsOnlyRefusalsThatAskForIt(t *testing.T) {
	newRemoteError := func(message string) error { return &base.Error{Code: base.CodeInvalidArgument, Message: message} }
	assert.True(t, isOverriddenByForce(newRemoteError(base.ErrNoPeerAnswered.Error()+", so the recovery cannot learn of an earlier one")))
	assert.True(t, isOverriddenByForce(newRemoteError(base.ErrDatabaseReplaced.Error()+" by generation 2")))
	assert.False(t, isOverriddenByForce(newRemoteError("the instance is running; only an earlier recovery can be repeated then, and without force")))
	assert.False(t, isOverriddenByForce(nil))
}
