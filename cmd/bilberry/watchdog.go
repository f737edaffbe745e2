package main

import (
	"context"

	"github.com/coreos/go-systemd/v22/daemon"

	"bilberry.dev/bilberry/internal/base/task"
)

// notifyWatchdog tells systemd after each return of check that the process is alive, if its unit has WatchdogSec.
func notifyWatchdog(ctx context.Context, check func()) {
	timeout, err := daemon.SdWatchdogEnabled(false)
	if err != nil || timeout == 0 {
		return
	}
	for range task.Repeat(ctx, "watchdog", timeout/4) {
		check()
		_, _ = daemon.SdNotify(false, daemon.SdNotifyWatchdog) // systemd acts on a notification that is missing.
	}
}
