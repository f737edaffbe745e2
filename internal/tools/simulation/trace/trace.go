// Package trace writes the events of a simulation, one line each, with their simulated time and their source.
package trace

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"runtime"
	"runtime/pprof"
	"sync"
	"time"
)

// Setting is the GODEBUG setting without which log records have no source.
const Setting = "tracebacklabels=1"

const sourceLabel = "source"

var sourcePattern = regexp.MustCompile(`"` + sourceLabel + `": ?"([^"]+)"`)

// Trace is safe for concurrent use. It does not buffer, so a crash loses no line.
type Trace struct {
	// Clock gives the time of each line. It may be replaced before the first one.
	Clock func() time.Time

	mutex        sync.Mutex
	output       io.Writer
	mutedSources sync.Map
}

// New returns a Trace that writes to output.
func New(output io.Writer) *Trace { return &Trace{Clock: time.Now, output: output} }

// FormatTime returns the form that times have in a trace.
func FormatTime(instant time.Time) string { return instant.UTC().Format("15:04:05.000000") }

// Printf writes one event of source.
func (t *Trace) Printf(source, format string, arguments ...any) {
	line := fmt.Appendf(nil, "%s %-9s %s\n", FormatTime(t.Clock()), source, fmt.Sprintf(format, arguments...))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, _ = t.output.Write(line) // There is no other place to report the error.
}

// Mute drops the later log records of source, such as those of a killed process whose goroutines still run.
func (t *Trace) Mute(source string) { t.mutedSources.Store(source, nil) }

// RunAs calls run. The log records of its goroutine, and of every goroutine that it starts, belong to source.
func RunAs(ctx context.Context, source string, run func(context.Context)) {
	pprof.Do(ctx, pprof.Labels(sourceLabel, source), run)
}

// NewLogger returns a logger that writes to t, and passes each record that it writes to observers.
func (t *Trace) NewLogger(observers ...func(source, record string)) *slog.Logger {
	return slog.New(slog.NewTextHandler(logWriter{t, observers}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey || attribute.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

type logWriter struct {
	trace     *Trace
	observers []func(source, record string)
}

// Write reads the source from the goroutine's traceback, because the nodes share the default logger.
func (w logWriter) Write(record []byte) (int, error) {
	source, header := "log", make([]byte, 256)
	if match := sourcePattern.FindSubmatch(header[:runtime.Stack(header, false)]); match != nil {
		source = string(match[1])
	}
	if _, isMuted := w.trace.mutedSources.Load(source); !isMuted {
		w.trace.Printf(source, "%s", bytes.TrimSpace(record))
		for _, observe := range w.observers {
			observe(source, string(record))
		}
	}
	return len(record), nil
}
