package service

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"
)

// CPUCategory is a kind of work in a CPU profile.
type CPUCategory string

// The categories. CPURuntime is the garbage collector and the scheduler, which
// serve all other work. CPUPolling is the service's answer to the position polls.
const (
	CPUSQL     CPUCategory = "sql"
	CPUBackup  CPUCategory = "backup"
	CPURuntime CPUCategory = "runtime"
	CPUPolling CPUCategory = "polling"
)

// FetchCPUProfile profiles node for duration, rounded down to seconds.
func (s *Service) FetchCPUProfile(ctx context.Context, node *Node, duration time.Duration) ([]byte, error) {
	return s.fetchPath(ctx, node, fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(1, duration/time.Second)))
}

// CountSamples adds the samples of an encoded CPU profile to counts.
func CountSamples(encoded []byte, counts map[CPUCategory]float64) error {
	decoded, err := profile.ParseData(encoded)
	if err != nil {
		return err
	}
	for _, sample := range decoded.Sample {
		var functions []string
		for _, location := range sample.Location {
			for _, line := range location.Line {
				functions = append(functions, line.Function.Name)
			}
		}
		counts[classifyStack(functions)] += float64(sample.Value[0])
	}
	return nil
}

// classifyStack counts as backup whatever it does not recognize.
func classifyStack(functions []string) CPUCategory {
	stack := strings.Join(functions, "\n")
	containsAny := func(fragments ...string) bool {
		return slices.ContainsFunc(fragments, func(fragment string) bool { return strings.Contains(stack, fragment) })
	}
	switch {
	case containsAny("/pagestore.(*Transaction).Commit", "/internal/format/patch.", "/internal/log/nodelog.", "/internal/log/replication", "/internal/log/logfile."):
		return CPUBackup
	case containsAny(".servePositions"):
		return CPUPolling
	case containsAny("/internal/server/hrana.", "/internal/sqlite/engine.", "net/http.(*conn).serve", "net/http.(*connReader)."):
		return CPUSQL
	case len(functions) > 0 && strings.HasPrefix(functions[len(functions)-1], "runtime.") && !containsAny("bilberry"):
		return CPURuntime
	}
	return CPUBackup
}
