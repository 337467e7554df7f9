package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRepairRefusesAppliedScriptWithOtherLineEndings(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 1, 20)
	d.writeCopies()
	d.runCLI(0, d.buildRepairArgs("-- bonus\r\n"+bonusScript+"\r\n", "--yes")...)
	for _, variant := range []string{"-- bonus\n" + bonusScript + "\n", "\n-- bonus\n" + bonusScript} {
		assert.Regexp(t, "with other line endings .* --again", d.runCLI(exitFailure, d.buildRepairArgs(variant, "--yes")...).stderr)
	}
	assert.Equal(t, 220, d.sumOverInstances("SELECT sum(balance) FROM accounts"))
	for range 2 {
		d.runCLI(0, d.buildRepairArgs("-- bonus\n"+bonusScript, "--yes", "--again")...)
	}
	assert.Equal(t, 240, d.sumOverInstances("SELECT sum(balance) FROM accounts"))
}
