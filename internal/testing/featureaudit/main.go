// Command featureaudit checks the documented promises of archives, restores, repairs, work on every instance, pauses, rate limits, terminations,
// callbacks, child batches, PostgreSQL and purges from the outside. Each scenario runs two services as processes with three replicas and mutual TLS,
// injects faults under load, records what clients send and receive, and checks that record. It then corrupts the record, and fails unless the
// checker detects each corruption.
//
//	go run ./internal/testing/featureaudit [-seed N] [SCENARIO...]
//
// The services and the driver use only the public API and the callkernel command, and share no client or checker with other tests.
// It needs Linux, root, ip, nft, unshare, PostgreSQL and SeaweedFS's weed. The nodes' data is in TMPDIR.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	seedFlag     = flag.Uint64("seed", uint64(time.Now().Unix()), "seed of the faults and the requests")
	durationFlag = flag.Duration("duration", time.Minute, "duration of the load of each scenario")
	parallelFlag = flag.Int("parallel", 4, "number of concurrent scenarios; one that measures latencies runs alone")
	outputFlag   = flag.String("output", "", "directory for the logs and records (default: a new temporary directory)")
	commandFlag  = flag.String("command", "", "path of the callkernel command (default: built from this module)")
	nodeFlag     = flag.String("node", "", "internal: run a node with these options")
	scenarioFlag = flag.String("scenario", "", "internal: run this scenario in the current namespaces")
)

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	var err error
	switch {
	case *nodeFlag != "":
		var options nodeOptions
		if err = json.Unmarshal([]byte(*nodeFlag), &options); err == nil {
			err = runNode(options)
		}
	case *scenarioFlag != "":
		err = runScenario(scenarios[findScenario(*scenarioFlag)])
	default:
		err = runScenarios(flag.Args())
	}
	if err != nil {
		log.Fatal(err)
	}
}

func findScenario(name string) int {
	return slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
}

func runScenarios(names []string) (err error) {
	var allNames []string
	for _, s := range scenarios {
		allNames = append(allNames, s.name)
	}
	if len(names) == 0 {
		names = allNames
	} else if index := slices.IndexFunc(names, func(name string) bool { return findScenario(name) < 0 }); index >= 0 {
		return fmt.Errorf("the scenario %q is not one of %v", names[index], allNames)
	}
	if err := prepareOutputDirectory(); err != nil {
		return err
	}
	fmt.Printf("seed %d, logs and records in %s\n", *seedFlag, *outputFlag)
	errs := make([]error, len(names))
	for _, needsIdleCPU := range []bool{false, true} {
		var group errgroup.Group
		if group.SetLimit(max(1, *parallelFlag)); needsIdleCPU {
			group.SetLimit(1)
		}
		for index, name := range names {
			if scenarios[findScenario(name)].needsIdleCPU == needsIdleCPU {
				group.Go(func() error {
					errs[index] = runInNamespaces(name)
					return nil
				})
			}
		}
		_ = group.Wait() // The errors are in errs.
	}
	return errors.Join(errs...)
}

// prepareOutputDirectory makes the paths of the flags absolute, and builds the callkernel command unless it is given.
func prepareOutputDirectory() (err error) {
	if *outputFlag == "" {
		*outputFlag, err = os.MkdirTemp("", "featureaudit-")
	} else {
		*outputFlag, err = filepath.Abs(*outputFlag)
	}
	if err != nil {
		return err
	}
	if *commandFlag != "" {
		*commandFlag, err = filepath.Abs(*commandFlag)
		return err
	}
	*commandFlag = filepath.Join(*outputFlag, "callkernel")
	build := exec.Command("go", "build", "-o", *commandFlag, "github.com/gulmarfreight/callkernel/cmd/callkernel")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w: %s", err, output)
	}
	return nil
}

// runInNamespaces runs a scenario in a process whose exit ends its nodes and removes its network.
func runInNamespaces(name string) error {
	outputDirectory := filepath.Join(*outputFlag, fmt.Sprint(name, "-", *seedFlag))
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(outputDirectory, "driver.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	dataDirectory, err := os.MkdirTemp("", "featureaudit-data-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dataDirectory)
	executable, err := os.Executable()
	if err := errors.Join(err, os.Chmod(dataDirectory, 0o711)); err != nil { // PostgreSQL runs as another user.
		return err
	}
	command := exec.Command("unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", executable, "-scenario", name,
		"-seed", fmt.Sprint(*seedFlag), "-duration", durationFlag.String(), "-output", outputDirectory, "-command", *commandFlag)
	command.Dir, command.Stderr, command.Env = dataDirectory, logFile, append(os.Environ(), "TMPDIR="+dataDirectory)
	start := time.Now()
	output, err := command.Output()
	fmt.Printf("\n%s, %v\n%s", name, time.Since(start).Round(time.Second), output)
	if err != nil {
		return fmt.Errorf("%s has failed; see %s: %w", name, logFile.Name(), err)
	}
	return nil
}

func runScenario(s scenario) error {
	d := &driver{
		commandPath: *commandFlag, outputDirectory: *outputFlag, loadDuration: *durationFlag, layout: s.layout,
		random: rand.New(rand.NewPCG(*seedFlag, uint64(findScenario(s.name)))),
	}
	setUpNetwork()
	d.createNodes()
	d.startProvider()
	s.run(d)
	d.mutex.Lock() // The provider records nothing further.
	encoded, err := json.Marshal(d.record)
	if err := errors.Join(err, os.WriteFile(filepath.Join(d.outputDirectory, "record.json"), encoded, 0o600)); err != nil {
		return err
	}
	return reportVerdicts(os.Stdout, encoded, s.promises)
}
