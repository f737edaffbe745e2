// Package process runs and measures the child processes of a benchmark. It needs Linux.
package process

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"bilberry.dev/bilberry/internal/tools/emulator"
)

const memoryPollInterval = 5 * time.Millisecond

// Usage is what one operation took.
type Usage struct {
	Duration        time.Duration
	PeakMemoryBytes uint64
}

// NewCommand returns a command whose only AWS configuration in the environment is credentials.
func NewCommand(ctx context.Context, credentials emulator.Credentials, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "AWS_") }),
		credentials.ListEnvironment()...)
	return command
}

// RestrictToCores returns arguments that run on the first coreCount cores, or on all if that is zero.
func RestrictToCores(coreCount int, arguments ...string) []string {
	if coreCount == 0 {
		return arguments
	}
	return append([]string{"taskset", "--cpu-list", fmt.Sprintf("0-%d", coreCount-1)}, arguments...)
}

// ValidateCoreCount fails unless the machine has coreCount cores. taskset ignores the missing cores of a range.
func ValidateCoreCount(coreCount int) error {
	if coreCount <= 0 {
		return nil
	}
	if output, err := exec.Command("taskset", "--cpu-list", strconv.Itoa(coreCount-1), "true").CombinedOutput(); err != nil {
		return fmt.Errorf("cannot run on %d cores: %w: %s", coreCount, err, bytes.TrimSpace(output))
	}
	return nil
}

// MeasureCommand runs command to its end. It polls the peak memory, because
// the figure in the exit status includes the memory of the parent.
func MeasureCommand(command *exec.Cmd) (usage Usage, err error) {
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	start := time.Now()
	if err := command.Start(); err != nil {
		return usage, err
	}
	exited := make(chan error)
	go func() { exited <- command.Wait() }()
	for {
		select {
		case err := <-exited:
			if usage.Duration = time.Since(start); err != nil {
				return usage, fmt.Errorf("%s: %w: %s", command, err, output.Bytes())
			}
			return usage, nil
		case <-time.After(memoryPollInterval):
			peakBytes, _ := ReadPeakMemory(command.Process.Pid) // It fails once the process has exited.
			usage.PeakMemoryBytes = max(usage.PeakMemoryBytes, peakBytes)
		}
	}
}

// ReadPeakMemory returns the highest resident set size of process pid, in bytes.
func ReadPeakMemory(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return status.VmHWM, err
}

// ReadCPUSeconds returns the user and system time of process pid.
func ReadCPUSeconds(pid int) (float64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}

// ReadOwnCPUSeconds returns the user and system time of this process.
func ReadOwnCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// MachineCPU is the time for which a machine's cores have run, and for which they have waited for their host.
type MachineCPU struct{ usedSeconds, stolenSeconds float64 }

// ReadMachineCPU returns the totals since the machine started.
func ReadMachineCPU() (MachineCPU, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return MachineCPU{}, err
	}
	stat, err := files.Stat()
	total := stat.CPUTotal
	return MachineCPU{total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, total.Steal}, err
}

// ComputeStolenPercent returns the part of the runnable time since before that the host took.
func (m MachineCPU) ComputeStolenPercent(before MachineCPU) float64 {
	stolenSeconds := m.stolenSeconds - before.stolenSeconds
	if stolenSeconds == 0 {
		return 0
	}
	return 100 * stolenSeconds / (stolenSeconds + m.usedSeconds - before.usedSeconds)
}
