package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestEveryScalarFlagRefusesSecondValue(t *testing.T) {
	t.Parallel()
	valuesByType := map[string][2]string{"bool": {"true", "false"}, "duration": {"1s", "2s"}, "State": {"done", "failed"}}
	for commands := newRootCommand(&cli{}).Commands(); len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		command := commands[0]
		command.Flags().AddFlagSet(command.InheritedFlags())
		path := strings.Fields(command.CommandPath())[1:]
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if _, isList := flag.Value.(pflag.SliceValue); isList {
				return
			}
			values := cmp.Or(valuesByType[flag.Value.Type()], [2]string{"1", "2"})
			args := slices.Concat(path, []string{"--" + flag.Name + "=" + values[0], "--" + flag.Name + "=" + values[1]})
			output := captureCommand(t, args...)
			require.Equal(t, exitUsage, output.exitCode, args)
			require.Contains(t, output.stderr, "--"+flag.Name+" takes one value", args)
		})
	}
}

func TestFlagsCanRepeatValueOrExtendList(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.runCLI(0, "calls", "list", "--json", "--json", "-n", "5", "--limit=5", "-s", "web", "-s", "booking", "--label=a=1", "--label=b=2")
	assert.Contains(t, d.runCLI(exitUsage, "calls", "list", "-n5", "--limit", "6").stderr, `"5" and "6"`)
}

func TestCallIDsOnStandardInputInAnyEncoding(t *testing.T) {
	t.Parallel()
	expected := []base.CallID{{Epoch: 1, Counter: 2}, {Epoch: 3, Counter: 4}}
	text := "\ufeff" + expected[0].String() + "\r\n" + expected[1].String() + "\r\n"
	inputs := map[string][]byte{"UTF-8": []byte(text)}
	for _, unit := range utf16.Encode([]rune(text)) {
		inputs["UTF-16LE"] = binary.LittleEndian.AppendUint16(inputs["UTF-16LE"], unit)
		inputs["UTF-16BE"] = binary.BigEndian.AppendUint16(inputs["UTF-16BE"], unit)
	}
	for encoding, input := range inputs {
		ids, err := readCallIDs([]string{"-"}, bytes.NewReader(input))
		require.NoError(t, err, encoding)
		assert.Equal(t, expected, ids, encoding)
	}
}

func TestResponseFileInUTF16(t *testing.T) {
	t.Parallel()
	flags := resolveFlags{state: base.StateDone, responseFile: filepath.Join(t.TempDir(), "response.json")}
	require.NoError(t, os.WriteFile(flags.responseFile, []byte("\xff\xfe{\x00}\x00"), 0o600))
	response, err := flags.readResponse()
	require.NoError(t, err)
	assert.Equal(t, "{}", string(response))
}
