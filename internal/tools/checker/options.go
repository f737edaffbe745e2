package checker

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/driver"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// minNodeCount leaves a log its three copies after one node is lost permanently.
const minNodeCount = 4

const coresPerCluster = 4

// Options configures a campaign. Counts, rates and minimums are for each cluster.
type Options struct {
	// Binary is the bilberry executable under test.
	Binary string
	// OutputDirectory gets one subdirectory for each cluster.
	OutputDirectory string
	// Seed is the first cluster's. The other clusters' follow it.
	Seed         uint64
	ClusterCount int
	// Concurrency limits the number of clusters that run at once.
	Concurrency     int
	TenantCount     int
	Duration        time.Duration
	LivenessTimeout time.Duration
	Load            driver.Load
	Minimums        history.Minimums

	// NodeCount, StoreProfile and Settings describe the clusters that the campaign starts.
	NodeCount    int
	StoreProfile string
	Settings     map[string]string

	// ClusterPath is the cluster.json of a running cluster to check instead.
	ClusterPath string
	// FaultLogPath is a file with one line for each fault injected into that cluster.
	FaultLogPath string
	// InjectsStoreFaults makes the campaign send fault rules to that cluster's emulator.
	InjectsStoreFaults bool
}

// NewDefaultOptions returns the options of the short campaign, without Binary and OutputDirectory.
func NewDefaultOptions() Options {
	return Options{
		Seed: 1, ClusterCount: 1, Concurrency: max(1, runtime.GOMAXPROCS(0)/coresPerCluster),
		TenantCount: 12, Duration: 85 * time.Second, LivenessTimeout: time.Minute,
		NodeCount: 5, StoreProfile: emulator.ProfileNone,
		Load: driver.Load{WriteRate: 100, RestoreRate: 10},
		Minimums: history.Minimums{
			TenantCount: 8, WriteCount: 610, RestoreCount: 245, FaultCount: 19, OverlappingDamageCount: 1,
			RequestKinds: []history.Kind{
				history.KindRead, history.KindExport, history.KindPosition, history.KindDownload, history.KindResolve, history.KindFork,
				history.KindRestoreInPlace, history.KindSnapshot, history.KindCompact, history.KindVerify, history.KindMove,
				history.KindPastRead, history.KindDiff, history.KindCommits, history.KindReset,
				history.KindRevert, history.KindRestoreTable, history.KindMark, history.KindMarks,
			},
		},
	}
}

func (o Options) validate() error {
	switch isExternal := o.ClusterPath != ""; {
	case o.ClusterCount < 1 || o.TenantCount < 2:
		return fmt.Errorf("cluster count is %d and tenant count is %d, expected at least 1 and 2", o.ClusterCount, o.TenantCount)
	case o.Concurrency < 1:
		return fmt.Errorf("concurrency is %d, expected at least 1", o.Concurrency)
	case o.Duration <= 0 || o.LivenessTimeout <= 0:
		return fmt.Errorf("duration is %s and liveness timeout is %s, expected positive values", o.Duration, o.LivenessTimeout)
	case o.Load.WriteRate < 1 || o.Load.RestoreRate < 1:
		return fmt.Errorf("write rate is %v and restore rate is %v, expected at least 1 each", o.Load.WriteRate, o.Load.RestoreRate)
	case o.NodeCount < minNodeCount:
		return fmt.Errorf("node count is %d, expected at least %d", o.NodeCount, minNodeCount)
	case isExternal && o.ClusterCount != 1:
		return fmt.Errorf("cluster count is %d, expected 1 for a running cluster", o.ClusterCount)
	case isExternal && o.FaultLogPath == "" && o.Minimums.FaultCount > 0:
		return errors.New("a running cluster needs a fault log, or a minimum fault count of 0")
	case !isExternal && (o.FaultLogPath != "" || o.InjectsStoreFaults):
		return errors.New("the fault log and the store faults option apply only to a running cluster")
	}
	return nil
}

// buildSettings shortens the periods, so that failover and background work overlap the faults.
func (o Options) buildSettings() map[string]string {
	settings := map[string]string{
		"suspect_timeout": "700ms", "failover_timeout": "1500ms", "gc_grace": "2s", "compaction_interval": "3s",
		"verify_interval": "10s", "idle_timeout": "3s", "min_free_disk_bytes": "8388608",
		// Every copy starts sparse, and the larger databases have standbys.
		"sparse_threshold_bytes": "0", "standby_size_bytes": "131072",
	}
	maps.Copy(settings, o.Settings)
	return settings
}
