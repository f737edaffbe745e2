package main

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"bilberry.dev/bilberry/internal/base/progress"
)

// startProgressBar returns a context whose progress reports draw a bar on standard error,
// and a function that erases the bar. It draws nothing with --json or without a terminal.
func startProgressBar(command *cobra.Command) (ctx context.Context, stop func()) {
	if isJSONOutput(command) || !isTerminal(command.ErrOrStderr()) {
		return command.Context(), func() {}
	}
	display := &progressDisplay{}
	return progress.WithFunc(command.Context(), display.update), display.stop
}

// printProgressNotice is printNotice for a command whose progress bar may occupy the current line.
func printProgressNotice(command *cobra.Command, format string, arguments ...any) {
	const eraseLine = "\r\x1b[K"
	if isTerminal(command.ErrOrStderr()) {
		format = eraseLine + format
	}
	printNotice(command, format, arguments...)
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// progressDisplay shows one bar for the current phase.
type progressDisplay struct {
	mutex      sync.Mutex
	bar        *progressbar.ProgressBar
	phase      string
	totalBytes int64
}

func (d *progressDisplay) update(phase string, completedBytes, totalBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	description := phase + " " + formatBytes(totalBytes)
	if totalBytes <= 0 {
		description, totalBytes = phase, -1 // The library draws a spinner for this length.
	}
	if d.bar == nil || phase != d.phase || totalBytes != d.totalBytes {
		d.eraseBar()
		d.phase, d.totalBytes = phase, totalBytes
		d.bar = progressbar.NewOptions64(totalBytes,
			progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetDescription(description),
			progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
	}
	_ = d.bar.Set64(completedBytes)
}

func (d *progressDisplay) stop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.eraseBar()
}

func (d *progressDisplay) eraseBar() {
	if d.bar != nil {
		_ = d.bar.Finish()
		d.bar = nil
	}
}
