package campaign

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/tools/simulation"
)

const maxListedSeeds = 12

// Summary totals the results of seeds.
type Summary struct {
	SeedCount, FailureCount int
	CPUTime                 time.Duration
	// SeedsByKind lists the seeds that had each kind of violation.
	SeedsByKind map[string][]uint64
	// Counts sums simulation.Result.Counts.
	Counts map[string]int
}

func newSummary() *Summary {
	return &Summary{SeedsByKind: map[string][]uint64{}, Counts: map[string]int{}}
}

func (s *Summary) add(seed uint64, result simulation.Result, cpuTime time.Duration) {
	s.SeedCount++
	s.CPUTime += cpuTime
	if len(result.Violations) > 0 {
		s.FailureCount++
	}
	for _, violation := range result.Violations {
		if seeds := s.SeedsByKind[violation.Kind]; !slices.Contains(seeds, seed) {
			s.SeedsByKind[violation.Kind] = append(seeds, seed)
		}
	}
	for name, count := range result.Counts {
		s.Counts[name] += count
	}
}

// String returns the coverage counts, and then the seeds of each kind of violation.
func (s *Summary) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(s.Counts)) {
		fmt.Fprintf(&text, "%s=%d ", name, s.Counts[name])
	}
	fmt.Fprintf(&text, "\n%d of %d seeds failed; %.2f s of CPU time per seed\n", s.FailureCount, s.SeedCount,
		s.CPUTime.Seconds()/float64(s.SeedCount))
	for _, kind := range slices.Sorted(maps.Keys(s.SeedsByKind)) {
		seeds := slices.Sorted(slices.Values(s.SeedsByKind[kind]))
		fmt.Fprintf(&text, "%-24s %6d  %v\n", kind, len(seeds), seeds[:min(len(seeds), maxListedSeeds)])
	}
	return text.String()
}
