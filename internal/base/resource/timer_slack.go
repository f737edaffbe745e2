package resource

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// monitorTimerSlack also delays how soon the runtime reuses the core of a thread that blocks in a system call.
	monitorTimerSlack = 500 * time.Microsecond
	defaultTimerSlack = 50 * time.Microsecond
	// initialThreadCount exceeds the number of threads of a program that has just started.
	initialThreadCount = 12
)

// ReduceMonitorWakeups makes the Go runtime's monitor thread sleep for longer than its 20 µs. Below saturation
// its wake-ups take a tenth of a node's CPU time. It must be called from an init function, which has the main thread.
//
// Only a privileged process may set the timer slack of another thread. So the program executes itself again with
// a slack that every thread inherits, and then each but the monitor resets its own. See journal/wake-ups.md.
func ReduceMonitorWakeups() {
	setSlack := func(slack time.Duration) error { return unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) }
	hasSlack := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(slack) == monitorTimerSlack
	}
	// A real-time process cannot have a slack, and would execute itself for ever.
	if path, err := os.Executable(); err == nil && !hasSlack() && setSlack(monitorTimerSlack) == nil && hasSlack() {
		_ = unix.Exec(path, os.Args, os.Environ()) // The node works without it.
	}
	_ = setSlack(defaultTimerSlack)
	for range initialThreadCount {
		go func() {
			_ = setSlack(defaultTimerSlack)
			// Blocking this thread moves the other goroutines to other threads.
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(100*time.Millisecond))), nil)
		}()
	}
}
