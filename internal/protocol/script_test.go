package protocol

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// TestScripts runs the races in testdata. "go test -run TestScripts -rewrite" updates their output.
//
//	open short|long        starts a caller and a callee with that kind of handler
//	delay-start-reports    lets the callee report the start of a run after 100 ms
//	call                   commits a call; calls are numbered from 1
//	cancel CALL            commits a cancel request
//	deliver [MESSAGE...]   delivers those messages, even if delivered before, or all in flight
//	drop                   loses the messages in flight
//	run NODE               runs the handlers or hooks that are ready
//	disable-cancel CALL, finish CALL, fail CALL
//	                       act as the attempt of a long handler
//	roll-back COMMAND...   runs the command in a transaction that fails
//	restart NODE           kills and restarts the node
//	advance DURATION       moves the clock
//	settle                 runs without faults until nothing is open
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var pair *testPair
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			var args []string
			for _, arg := range data.CmdArgs {
				args = append(args, arg.Key)
			}
			if data.Cmd == "open" {
				pair = newTestPair(map[string]FunctionKind{"short": ShortHandler, "long": LongHandler}[args[0]])
				return ""
			}
			pair.log = &strings.Builder{}
			runScriptCommand(t, pair, data.Cmd, args)
			require.NoError(t, pair.violation)
			return pair.log.String()
		})
	})
}

func runScriptCommand(t *testing.T, pair *testPair, command string, args []string) {
	parseIndex := func(text string) int {
		number, err := strconv.Atoi(text)
		require.NoError(t, err)
		return number - 1
	}
	getCall := func() *testCall { return pair.calls[parseIndex(args[0])] }
	nodes := map[string]*testNode{"caller": pair.caller, "callee": pair.callee}
	switch command {
	case "call":
		pair.startCall()
	case "delay-start-reports":
		pair.callee.machine.limits.StartReportDelay = 100 * time.Millisecond
	case "cancel":
		pair.cancelCall(getCall())
	case "deliver":
		for _, arg := range args {
			pair.deliverMessage(parseIndex(arg))
		}
		if len(args) == 0 {
			for _, index := range slices.Clone(pair.inFlight) {
				pair.deliverMessage(index)
			}
		}
	case "drop":
		pair.inFlight = nil
	case "run":
		pair.runJobs(nodes[args[0]], math.MaxInt)
	case "disable-cancel":
		pair.disableCancel(getCall())
	case "finish":
		pair.finishAttempt(getCall(), nil)
	case "fail":
		pair.finishAttempt(getCall(), errors.New("transient"))
	case "roll-back":
		pair.failNextCommit = true
		runScriptCommand(t, pair, args[0], args[1:])
	case "restart":
		pair.restart(nodes[args[0]])
	case "advance":
		duration, err := time.ParseDuration(args[0])
		require.NoError(t, err)
		pair.advanceTime(duration)
	case "settle":
		pair.settle()
	default:
		t.Fatalf("unknown command %q", command)
	}
}
