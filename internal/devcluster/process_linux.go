package devcluster

import "syscall"

// newProcessAttributes detaches a child from the terminal's signals, so that the
// cluster controls the order of shutdown, and ends it if its parent crashes.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
