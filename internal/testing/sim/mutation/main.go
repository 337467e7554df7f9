// Command mutation plants bugs in the kernel, one at a time, and fails unless the simulator detects
// each within sim.CoverageSeedCount seeds, or in the scripted test that it names. It builds with an overlay, so the source files never change.
// Run it from the module's root directory. Arguments select mutations by name.
//
// With -deletions N, it instead deletes N randomly drawn edit or undo statements of the protocol, one at a
// time, and fails unless a test or a seed detects each.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/testing/sim"
)

func main() {
	deletionCount := flag.Int("deletions", 0, "the number of edit or undo statements to delete, in place of the named mutations")
	seed := flag.Uint64("seed", 1, "the seed that selects the deletions")
	flag.Parse()
	selected, err := selectMutations(flag.Args())
	if *deletionCount > 0 {
		selected, err = drawDeletions(*deletionCount, *seed)
	}
	if err == nil {
		err = detectBugs(selected)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// plantedBug is a mutation or a deletion. detect returns how it was detected, or an error if it was not.
type plantedBug struct {
	name   string
	detect func(context.Context) (string, error)
}

func detectBugs(selected []plantedBug) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	failures := make([]error, len(selected))
	var workers errgroup.Group
	workers.SetLimit(max(runtime.GOMAXPROCS(0)/2, 1))
	for index, planted := range selected {
		workers.Go(func() error {
			if detection, err := planted.detect(ctx); err != nil {
				failures[index] = fmt.Errorf("mutation %s: %w", planted.name, err)
			} else {
				fmt.Printf("%-32s %.140s\n", planted.name, detection)
			}
			return ctx.Err()
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return errors.Join(failures...)
}

// selectMutations returns the mutations that have names, or all if there is no name.
func selectMutations(names []string) (selected []plantedBug, _ error) {
	for _, name := range names {
		if !slices.ContainsFunc(mutations, func(candidate mutation) bool { return candidate.name == name }) &&
			!slices.ContainsFunc(scriptedMutations, func(candidate scriptedMutation) bool { return candidate.name == name }) {
			return nil, fmt.Errorf("no mutation has the name %q", name)
		}
	}
	for _, candidate := range mutations {
		if len(names) == 0 || slices.Contains(names, candidate.name) {
			selected = append(selected, plantedBug{candidate.name, candidate.detectInSimulator})
		}
	}
	for _, candidate := range scriptedMutations {
		if len(names) == 0 || slices.Contains(names, candidate.name) {
			selected = append(selected, plantedBug{candidate.name, candidate.detectInTest})
		}
	}
	return selected, nil
}

// detectInSimulator returns the headline of the first seed that fails with the mutation.
func (m mutation) detectInSimulator(ctx context.Context) (string, error) {
	directory, err := os.MkdirTemp("", "callkernel-mutation-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	executable, err := m.buildTestbed(ctx, directory)
	if err != nil {
		return "", err
	}
	for firstSeed := uint64(1); firstSeed <= sim.CoverageSeedCount; {
		seed, cause, err := m.findFailure(ctx, executable, firstSeed)
		if err != nil {
			return "", err
		}
		if seed == 0 {
			break
		}
		if !strings.HasPrefix(cause, "panic") { // A crash of the kernel tests no check.
			return fmt.Sprintf("seed %d: %s", seed, strings.Join(strings.Fields(cause), " ")), m.checkSeedPasses(seed)
		}
		firstSeed = seed + 1
	}
	return "", fmt.Errorf("no check detects it in %d seeds", sim.CoverageSeedCount)
}

// findFailure returns a seed from firstSeed to sim.CoverageSeedCount that fails in executable, or 0. It uses several
// workers, because a mutation can keep one seed from ending.
func (m mutation) findFailure(ctx context.Context, executable string, firstSeed uint64) (seed uint64, cause string, _ error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, executable, "sim", "--scenario", m.getScenarioName(), "--json", "--workers", "7",
		"--seed", strconv.FormatUint(firstSeed, 10), "--seeds", strconv.FormatUint(sim.CoverageSeedCount+1-firstSeed, 10))
	command.Stderr = &stderr
	output, runErr := command.Output()
	var report struct {
		FailedSeeds []uint64 `json:"failed_seeds"`
	}
	if err := json.Unmarshal(output, &report); err != nil {
		return 0, "", fmt.Errorf("the simulator printed no report: %w\n%s", errors.Join(runErr, err), &stderr)
	}
	if len(report.FailedSeeds) == 0 {
		return 0, "", nil
	}
	_, cause, _ = strings.Cut(stderr.String(), " failed: ")
	return report.FailedSeeds[0], cause, nil
}

// checkSeedPasses runs seed on the kernel without a mutation, which this program contains.
func (m mutation) checkSeedPasses(seed uint64) error {
	scenario, err := sim.GetScenario(m.getScenarioName())
	if err == nil && scenario.RunSeed(seed, nil).Failure != "" {
		return fmt.Errorf("seed %d also fails without the mutation", seed)
	}
	return err
}

// quickCompilerFlag omits inlining and debug information in this module, which saves 40% of a build's CPU time.
const quickCompilerFlag = "-gcflags=github.com/gulmarfreight/callkernel/...=-l -dwarf=false"

func (m mutation) buildTestbed(ctx context.Context, directory string) (executable string, err error) {
	mutated, err := m.mutateSource(".")
	if err != nil {
		return "", err
	}
	overlayPath, err := writeOverlay(directory, mutated)
	if err != nil {
		return "", err
	}
	executable = filepath.Join(directory, "testbed")
	build := exec.CommandContext(ctx, "go", "build", quickCompilerFlag, "-ldflags=-s -w", "-overlay", overlayPath, "-o", executable, "./cmd/testbed")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return executable, nil
}

// writeOverlay writes mutated, and the file for go build -overlay that names it, to directory.
func writeOverlay(directory string, mutated mutatedFile) (overlayPath string, err error) {
	sourcePath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {mutated.path: sourcePath}})
	return overlayPath, errors.Join(err, os.WriteFile(sourcePath, mutated.source, 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}
