// Package campaign runs many seeds, each in its own process, so that a panic or a deadlock fails only its seed.
package campaign

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/tools/simulation"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

const resultMarker = "\nRESULT "

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIGSEGV: |WARNING: DATA RACE).*$`)

// Options configures Run.
type Options struct {
	FirstSeed uint64
	SeedCount int
	// MaxFailureCount, unless zero, is the number of failing seeds after which no more start.
	MaxFailureCount int
	// Concurrency is the number of processes at a time.
	Concurrency int
	// Timeout is the real time after which a seed counts as a deadlock.
	Timeout time.Duration
	// TraceDirectory receives the trace of each failing seed.
	TraceDirectory string
	// NewCommand returns a command that writes the trace of seed and then calls WriteResult.
	NewCommand func(ctx context.Context, seed uint64) *exec.Cmd
	// OnFailure is called for one failing seed at a time.
	OnFailure func(Failure)
}

// Failure is a seed with violations.
type Failure struct {
	Seed       uint64
	Violations []history.Violation
	TracePath  string
}

// NewSeedCommand returns the command that runs seed in binaryPath, a test binary of package simulation.
func NewSeedCommand(ctx context.Context, binaryPath string, seed uint64) *exec.Cmd {
	command := exec.CommandContext(ctx, binaryPath, "-test.run=^TestOneSeed$", fmt.Sprintf("-seed=%d", seed))
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	return command
}

// WriteResult ends the output of a seed's process.
func WriteResult(output io.Writer, result simulation.Result) error {
	encoded, err := json.Marshal(result)
	if err == nil {
		_, err = fmt.Fprintf(output, "%s%s\n", resultMarker, encoded)
	}
	return err
}

// Run runs the seeds of options. Its error is about running them, and never a violation.
func Run(ctx context.Context, options Options) (*Summary, error) {
	var mutex sync.Mutex
	summary := newSummary()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(options.Concurrency)
	var isStopped atomic.Bool
	for index := 0; index < options.SeedCount && ctx.Err() == nil && !isStopped.Load(); index++ {
		seed := options.FirstSeed + uint64(index)
		group.Go(func() error {
			result, output, cpuTime, err := runSeed(ctx, options, seed)
			if err != nil {
				return fmt.Errorf("seed %d: %w", seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			summary.add(seed, result, cpuTime)
			if len(result.Violations) == 0 {
				return nil
			}
			if summary.FailureCount == options.MaxFailureCount {
				isStopped.Store(true)
			}
			path := filepath.Join(options.TraceDirectory, fmt.Sprintf("seed-%d.trace", seed))
			if err := os.MkdirAll(options.TraceDirectory, 0o700); err != nil {
				return err
			}
			defer options.OnFailure(Failure{seed, result.Violations, path})
			return os.WriteFile(path, output, 0o600)
		})
	}
	return summary, group.Wait()
}

func runSeed(
	ctx context.Context, options Options, seed uint64,
) (result simulation.Result, output []byte, cpuTime time.Duration, err error) {
	timeoutCtx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	command := options.NewCommand(timeoutCtx, seed)
	// On SIGQUIT the runtime appends every goroutine's stack to the trace.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	command.WaitDelay = 10 * time.Second
	output, exitErr := command.CombinedOutput()
	if command.ProcessState == nil || ctx.Err() != nil {
		return result, nil, 0, exitErr
	}
	cpuTime = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	_, encoded, hasResult := bytes.Cut(output, []byte(resultMarker))
	if hasResult {
		err = json.NewDecoder(bytes.NewReader(encoded)).Decode(&result)
	}
	switch {
	case timeoutCtx.Err() != nil:
		detail := fmt.Sprintf("the seed did not end within %s, and used %s of CPU time", options.Timeout, cpuTime)
		result.Violations = append(result.Violations, history.Violation{Kind: "deadlock", Detail: detail})
	case !hasResult || exitErr != nil && len(result.Violations) == 0:
		detail := fmt.Sprintf("%s (error: %v)", crashPattern.Find(output), exitErr)
		result.Violations = append(result.Violations, history.Violation{Kind: "crash", Detail: detail})
	}
	return result, output, cpuTime, err
}
