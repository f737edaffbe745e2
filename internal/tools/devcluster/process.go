package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	probeTimeout     = 5 * time.Second
	minProbeInterval = 10 * time.Millisecond
	maxProbeInterval = 500 * time.Millisecond
	interruptTimeout = 32 * time.Second // A running statement may take that long.
	stopTimeout      = interruptTimeout + 20*time.Second
	errorLogTailSize = 2 << 10
)

// Process is a child that can be signalled and started again. It is safe for concurrent use.
type Process struct {
	// ID is the node id, or store-N for an emulator.
	ID      string
	URL     string
	DataDir string
	// LogPath is the file that collects the output of all runs.
	LogPath string
	Command []string

	readinessPath string
	environment   []string
	onExit        func(*Process, error)
	// mutex orders Start with the operations that need a stopped process.
	mutex   sync.Mutex
	current atomic.Pointer[execution]
}

// execution is one run of a Process. exitErr is valid once exited is closed.
type execution struct {
	process         *os.Process
	isStopRequested atomic.Bool
	exited          chan struct{}
	exitErr         error
}

// IsRunning reports whether the process exists, paused or not.
func (p *Process) IsRunning() bool { return p.getRunning() != nil }

func (p *Process) getRunning() *execution {
	current := p.current.Load()
	if current == nil {
		return nil
	}
	select {
	case <-current.exited:
		return nil
	default:
		return current
	}
}

// PID returns the process id, or 0 if the process is not running.
func (p *Process) PID() int {
	if running := p.getRunning(); running != nil {
		return running.process.Pid
	}
	return 0
}

// Start starts the process if it is not running. It does not wait for readiness.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.IsRunning() {
		return nil
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr, command.Env, command.SysProcAttr = logFile, logFile, p.environment, newProcessAttributes()
	started := make(chan error)
	go p.superviseCommand(command, started)
	return <-started
}

func (p *Process) superviseCommand(command *exec.Cmd, started chan<- error) {
	// Linux sends the parent-death signal when the thread that started the child exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		started <- fmt.Errorf("start %s: %w", p.ID, err)
		return
	}
	current := &execution{process: command.Process, exited: make(chan struct{})}
	p.current.Store(current)
	started <- nil
	_ = command.Wait() // ProcessState describes the exit.
	current.exitErr = fmt.Errorf("%s exited: %s", p.ID, command.ProcessState)
	if !current.isStopRequested.Load() && p.onExit != nil {
		p.onExit(p, current.exitErr)
	}
	close(current.exited)
}

// WaitReady returns once the process reports readiness, or fails if it exits first.
func (p *Process) WaitReady(ctx context.Context) error {
	current := p.current.Load()
	if current == nil {
		return fmt.Errorf("%s was not started", p.ID)
	}
	for interval := minProbeInterval; ; interval = min(maxProbeInterval, interval+interval/8) {
		probeErr := p.probeReadiness(ctx)
		if probeErr == nil {
			return nil
		}
		select {
		case <-current.exited:
			return p.appendLogTail(current.exitErr)
		case <-ctx.Done():
			return p.appendLogTail(fmt.Errorf("%s is not ready (%w): %w", p.ID, probeErr, ctx.Err()))
		case <-time.After(interval):
		}
	}
}

func (p *Process) probeReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+p.readinessPath, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := (&http.Client{Timeout: probeTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, errorLogTailSize))
		return fmt.Errorf("%s returned %s: %s", p.readinessPath, response.Status, body)
	}
	return nil
}

func (p *Process) appendLogTail(err error) error {
	return fmt.Errorf("%w; %s ends with:\n%s", err, p.LogPath, p.ReadLogTail(errorLogTailSize))
}

// ReadLogTail returns the last maxSize bytes of output, or the reason why it cannot be read.
func (p *Process) ReadLogTail(maxSize int64) string {
	file, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maxSize, io.SeekEnd) // It fails for a shorter file, which is then read whole.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	return string(tail)
}

// Pause sends SIGSTOP. On Linux it waits until every thread has stopped, which takes time on a loaded machine.
func (p *Process) Pause() error {
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return waitUntilStopped(p.PID())
}

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.Signal(syscall.SIGCONT) }

// Signal sends signal to the running process.
func (p *Process) Signal(signal os.Signal) error {
	running := p.getRunning()
	if running == nil {
		return fmt.Errorf("signal %s: %w", p.ID, os.ErrProcessDone)
	}
	return running.process.Signal(signal)
}

// Kill sends SIGKILL, if the process is running, and waits for the exit.
func (p *Process) Kill() error { return p.terminate(syscall.SIGKILL) }

// Stop sends SIGTERM, if the process is running, and waits for the exit.
// After interruptTimeout it repeats the signal, and after stopTimeout it kills the process and returns an error.
func (p *Process) Stop() error { return p.terminate(syscall.SIGTERM, syscall.SIGCONT) }

func (p *Process) terminate(signals ...os.Signal) error {
	running := p.getRunning()
	if running == nil {
		return nil
	}
	running.isStopRequested.Store(true)
	for _, signal := range signals {
		if err := running.process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return err
		}
	}
	defer time.AfterFunc(interruptTimeout, func() { _ = running.process.Signal(syscall.SIGTERM) }).Stop()
	timer := time.AfterFunc(stopTimeout, func() { _ = running.process.Kill() })
	<-running.exited
	if !timer.Stop() {
		return fmt.Errorf("%s did not exit within %s and was killed", p.ID, stopTimeout)
	}
	return nil
}

// Restart kills the process if it is running, starts it and waits until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	if err := p.Kill(); err != nil {
		return err
	}
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitReady(ctx)
}
