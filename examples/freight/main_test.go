package main

import (
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/client"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const (
	// runMainVariable makes the test binary run as the example.
	runMainVariable = "FREIGHT_TEST_RUN_MAIN"
	validBody       = `{"truck": "T1", "pallets": 20, "card": "visa", "dock": "north", "approval_seconds": 0.5}`
)

// commandDirectory holds the callkernel command once buildCommand has run.
var commandDirectory string

var buildCommand = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", commandDirectory, "../../cmd/callkernel").CombinedOutput()
})

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	var err error
	if commandDirectory, err = os.MkdirTemp("", "freight-command"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(commandDirectory)
	m.Run()
}

// runCallkernel runs the callkernel command on the platform of dataDirectory, and returns its standard output.
func runCallkernel(t *testing.T, dataDirectory string, args ...string) ([]byte, error) {
	output, err := buildCommand()
	require.NoError(t, err, string(output))
	args = append([]string{"--insecure", "--directory", filepath.Join(dataDirectory, "directory.yaml")}, args...)
	command := exec.CommandContext(t.Context(), filepath.Join(commandDirectory, "callkernel"), args...)
	command.Stderr = t.Output()
	return command.Output()
}

// initServices creates the services, whose nodes may still be starting.
func initServices(t *testing.T, dataDirectory string) {
	_, err := runCallkernel(t, dataDirectory, "init", "--all")
	require.NoError(t, err)
}

// findLeader returns the node that runs the instance of service which owns routingKey.
func findLeader(t *testing.T, dataDirectory, service, routingKey string) string {
	var instances []adminapi.InstanceStatus
	kerneltest.WaitUntil(t, "healthy instances of "+service, func() bool {
		output, err := runCallkernel(t, dataDirectory, "status", "--json", "--service", service)
		return err == nil && json.Unmarshal(output, &instances) == nil
	})
	// The instances are in order, and own equal ranges of shards.
	return instances[((callkernel.GetShard(routingKey)+1)*len(instances)-1)/base.ShardCount].Replica.Leader
}

// writeDirectory returns a data directory whose nodes have free ports.
func writeDirectory(t *testing.T) (dataDirectory string) {
	dataDirectory = t.TempDir()
	directory, err := defaultFiles.ReadFile("directory.yaml")
	require.NoError(t, err)
	directory = regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(directory, func([]byte) []byte { return []byte(kerneltest.ReserveAddress(t)) })
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, "directory.yaml"), directory, 0o600))
	return dataDirectory
}

func startMain(t *testing.T, args ...string) *exec.Cmd {
	command := exec.Command(os.Args[0], args...)
	command.Env, command.Stderr = append(os.Environ(), runMainVariable+"=1"), t.Output()
	require.NoError(t, command.Start())
	return command
}

// startPlatform runs the example on free ports until the test ends.
func startPlatform(t *testing.T) (dataDirectory, bookingsURL, chargesURL string) {
	dataDirectory, apiAddress, providerAddress := writeDirectory(t), kerneltest.ReserveAddress(t), kerneltest.ReserveAddress(t)
	command := startMain(t, "-data-dir", dataDirectory, "-api", apiAddress, "-provider", providerAddress, "-webhooks", kerneltest.ReserveAddress(t))
	t.Cleanup(func() { require.NoError(t, errors.Join(command.Process.Signal(os.Interrupt), command.Wait())) })
	initServices(t, dataDirectory)
	return dataDirectory, "http://" + apiAddress + "/bookings/", "http://" + providerAddress + "/charges"
}

// sendRequest repeats a request until the server answers, and returns the status code and the body.
func sendRequest(t *testing.T, method, url, body string) (answer string) {
	kerneltest.WaitUntil(t, "response of "+url, func() bool {
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		require.NoError(t, err)
		response, err := (&http.Client{Timeout: kerneltest.Timeout}).Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		answer = strconv.Itoa(response.StatusCode) + " " + string(content)
		return err == nil
	})
	return answer
}

func TestBookingSurvivesDestroyedNodesAndIsUndoneByCancel(t *testing.T) {
	t.Parallel()
	dataDirectory, bookingsURL, chargesURL := startPlatform(t)
	require.Contains(t, sendRequest(t, "PUT", bookingsURL+"b1", validBody), `200 {"state":`)
	require.Contains(t, sendRequest(t, "GET", bookingsURL+"b1/watch", ""), `{"state":"confirmed"}`)
	require.Contains(t, sendRequest(t, "PUT", bookingsURL+"b0", strings.Replace(validBody, "T1", "T0", 1)), `200 {"state":"open"`)
	// These nodes run the instances that have the row, the truck and the deposit of b1, and the dock of both.
	for service, key := range map[string]string{"booking": "b1", "trucks": "T1", "payments": "b1", "docks": "north"} {
		name := findLeader(t, dataDirectory, service, key)
		content, err := os.ReadFile(filepath.Join(dataDirectory, name+".pid"))
		require.NoError(t, err)
		pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		kerneltest.WaitUntil(t, "removal of "+name, func() bool { return os.RemoveAll(filepath.Join(dataDirectory, name)) == nil })
	}
	require.Contains(t, sendRequest(t, "GET", bookingsURL+"b0/watch", ""), `{"state":"confirmed"}`)
	require.Contains(t, sendRequest(t, "PUT", bookingsURL+"b1", validBody), `200 {"state":"confirmed"`)
	require.Regexp(t, `^200 \[{"key":"[^"]+","cents":50000,"is_refunded":false}]`, sendRequest(t, "GET", chargesURL+"?booking=b1", ""))

	sendRequest(t, "PUT", bookingsURL+"b2", validBody)
	require.Contains(t, sendRequest(t, "GET", bookingsURL+"b2/watch", ""), `{"state":"failed","error":"truck_full"}`)

	require.Contains(t, sendRequest(t, "DELETE", bookingsURL+"b1", ""), `200 {"state":"cancelled"`)
	kerneltest.WaitUntil(t, "refund", func() bool {
		return strings.Contains(sendRequest(t, "GET", chargesURL+"?booking=b1", ""), `"is_refunded":true`)
	})
}

func TestShellClientBooksWithApproval(t *testing.T) {
	t.Parallel()
	_, bookingsURL, _ := startPlatform(t)
	runClient := func(action, body string) (string, error) {
		output, err := client.NewCommand(t.Context(), []string{strings.Split(bookingsURL, "/")[2]}, action, body).CombinedOutput()
		return string(output), err
	}
	for _, step := range [][3]string{
		{"book", `{"id":"s1","truck":"T9","pallets":2,"card":"visa","dock":"north","customs":true}`, `"response":{"state":"open"`},
		{"decide", `{"booking":"s1","officer":"kim","approved":true}`, `"state":"done"`},
		{"get", `"s1"`, `{"state":"confirmed"`},
		{"cancel", `"s1"`, `"response":{"state":"cancelled"`},
	} {
		kerneltest.WaitUntil(t, step[2], func() bool {
			output, err := runClient(step[0], step[1])
			require.NoError(t, err, output)
			return strings.Contains(output, step[2])
		})
	}
	output, err := runClient("get", `"s2"`)
	require.Error(t, err)
	require.Contains(t, output, "booking_not_found")
}

func TestAPIExplainsInvalidRequests(t *testing.T) {
	t.Parallel()
	_, bookingsURL, _ := startPlatform(t)
	sendRequest(t, "PUT", bookingsURL+"b1", validBody)
	for _, testCase := range []struct{ method, path, body, expected string }{
		{"GET", "b2", "", "404 .*no booking"},
		{"GET", "b2/watch", "", "404 .*no booking"},
		{"GET", "%ff", "", "404 .*no booking"},
		{"DELETE", "b2", "", "404 .*no booking"},
		{"PUT", "b1", strings.Replace(validBody, "T1", "T2", 1), "409 .*a booking with this id"},
		{"PUT", "b2", "truck=T1", "400 .*decode JSON body"},
		{"PUT", "b2", `{"palets": 1}`, `400 .*unknown field "palets"`},
		{"PUT", "b2", `{}`, "400 .*truck has 0 bytes"},
		{"PUT", "%ff", validBody, "400 .*id is not valid UTF-8"},
		{"PUT", "b2", strings.Replace(validBody, "20", "-1", 1), "400 .*pallets is -1"},
		{"PUT", "b2", strings.Replace(validBody, "0.5", "1e9", 1), "400 .*approval_seconds is"},
		{"PUT", "b2", strings.Repeat(" ", 5000) + validBody, "400 .*too large"},
	} {
		require.Regexp(t, "^"+testCase.expected, sendRequest(t, testCase.method, bookingsURL+testCase.path, testCase.body))
	}
}
