package devcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes detaches a child from the terminal's signals, so that the
// cluster controls the order of shutdown, and ends it if its parent crashes.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func waitUntilStopped(pid int) error {
	return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}
