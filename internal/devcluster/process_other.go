//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes detaches a child from the terminal's signals, so that the
// cluster controls the order of shutdown.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func waitUntilStopped(int) error { return nil }
