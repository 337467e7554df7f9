package engine

import (
	"fmt"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// maxStackDumpBytes bounds the dump of all goroutines in which readGoroutineStack searches.
const maxStackDumpBytes = 256 << 20

var (
	// argumentsPattern matches the argument words that the runtime prints after a function's name. They can be
	// the fields of a request.
	argumentsPattern = regexp.MustCompile(`(?m)^(\S+)\([^()\n]*\)$`)

	enginePackage = reflect.TypeFor[Tx]().PkgPath()
	rootPackage   = strings.TrimSuffix(enginePackage, "/internal/engine")
)

// removeArguments returns a stack trace that has no value.
func removeArguments(stack string) string { return argumentsPattern.ReplaceAllString(stack, "$1()") }

// getGoroutineID returns the number by which stack traces name the calling goroutine.
func getGoroutineID() (id uint64) {
	var header [64]byte
	digits, _, _ := strings.Cut(strings.TrimPrefix(string(header[:runtime.Stack(header[:], false)]), "goroutine "), " ")
	id, _ = strconv.ParseUint(digits, 10, 64) // No goroutine has the id 0.
	return id
}

// readGoroutineStack returns the stack trace of another goroutine, or "". It briefly stops all goroutines.
func readGoroutineStack(id uint64) string {
	for size := 1 << 20; size <= maxStackDumpBytes; size *= 4 {
		buffer := make([]byte, size)
		length := runtime.Stack(buffer, true)
		_, rest, _ := strings.Cut(string(buffer[:length]), fmt.Sprintf("\n\ngoroutine %d ", id))
		if stack, _, isComplete := strings.Cut(rest, "\n\n"); isComplete || length < size {
			return removeArguments(stack)
		}
	}
	return ""
}

// findApplicationFunction returns the first function outside the kernel that markTransactionStack has led to in stack.
func findApplicationFunction(stack string) string {
	callees, _, _ := strings.Cut(stack, enginePackage+".markTransactionStack")
	for _, line := range slices.Backward(strings.Split(callees, "\n")) {
		if name, isFunction := strings.CutSuffix(line, "()"); isFunction &&
			!strings.HasPrefix(name, enginePackage+".") && !strings.HasPrefix(name, rootPackage+".") {
			return name
		}
	}
	return "of unknown name"
}
