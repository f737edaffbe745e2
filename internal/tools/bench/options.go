// Package bench runs the benchmark scenarios. docs/operate/performance.md defines their metrics.
package bench

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/workload"
)

// The values of Options.Phase.
const (
	PhaseAll     = "all"
	PhasePrepare = "prepare"
	PhaseAssign  = "assign"
	PhaseRun     = "run"
)

// Shard identifies one of several load generators. Number starts at 1.
type Shard struct {
	Number int `json:"number"`
	Count  int `json:"count"`
}

func (s Shard) includesIndex(index int) bool { return index%s.Count == s.Number-1 }

// Parameters are the options that determine the load. All shards of a run have the same.
type Parameters struct {
	Seed        uint64        `json:"seed"`
	Workload    string        `json:"workload"`
	TenantCount int           `json:"tenant_count"`
	RateScale   float64       `json:"rate_scale"`
	SizeScale   float64       `json:"size_scale"`
	WarmUp      time.Duration `json:"warm_up_nanoseconds"`
	Duration    time.Duration `json:"duration_nanoseconds"`
	// SizeBytes is the size of the restored database, of the bulk transaction or of the largest tenant.
	SizeBytes int64 `json:"size_bytes,omitempty"`
	// IsLossSilent freezes the lost node instead of killing it, so that it refuses no connection.
	IsLossSilent bool `json:"is_loss_silent,omitempty"`
	// ZoneCount is the number of failure domains over which the nodes are spread. Zero sets none.
	ZoneCount int `json:"zone_count,omitempty"`
	// CoreCount restricts the first node or Litestream. Zero is unrestricted.
	CoreCount      int           `json:"core_count,omitempty"`
	OutageDuration time.Duration `json:"outage_nanoseconds,omitempty"`
	// PollInterval replaces load.PollInterval if it is longer.
	PollInterval time.Duration `json:"poll_interval_nanoseconds,omitempty"`
	// StartRate, ForkRate and CreateRate are per second, over all shards.
	StartRate  float64 `json:"start_rate,omitempty"`
	ForkRate   float64 `json:"fork_rate,omitempty"`
	CreateRate float64 `json:"create_rate,omitempty"`
	// Transport and Entry select how SQL is sent, and to which node.
	Transport       string `json:"transport,omitempty"`
	Entry           string `json:"entry,omitempty"`
	IncludesHeldOut bool   `json:"includes_held_out,omitempty"`
	// TransactionCount is the length of the history that precedes the measured points. Zero derives it from the size.
	TransactionCount int64 `json:"transaction_count,omitempty"`
	SampleCount      int   `json:"sample_count,omitempty"`
	// ClientCount clients create tenants. SourceCount tenants are forked in a burst; zero gives each fork its own.
	ClientCount int `json:"client_count,omitempty"`
	SourceCount int `json:"source_count,omitempty"`
	// ActivePercent of the tenants commit during a silent loss.
	ActivePercent int `json:"active_percent,omitempty"`
}

// Options configures a run. Start from Scenario.GetDefaults.
type Options struct {
	Parameters
	// Binary is the path of the bilberry executable.
	Binary string
	// Directory receives a temporary subdirectory with all data, which is removed unless KeepsData is set.
	Directory string
	KeepsData bool
	// ClusterDirectory, if set, holds the cluster instead of Directory, so that a later run can reuse its tenants.
	ClusterDirectory string
	// Operations selects from PointOperations.
	Operations []string
	// Patterns selects from ListClientPatterns.
	Patterns []string
	// OutputDirectory receives restored files instead of Directory, if set.
	OutputDirectory string
	// ProfileDirectory receives the nodes' CPU profiles, if set.
	ProfileDirectory string
	// Cluster describes a running cluster. If it is nil, one is started with NodeCount, StoreProfile and Settings.
	Cluster      *devcluster.Info
	NodeCount    int
	StoreProfile string
	Settings     map[string]string
	// LitestreamPaths are the Litestream executables to compare.
	LitestreamPaths []string
	// SystemNames selects systems by their names in the report. Empty selects all.
	SystemNames []string
	// VerifyCount is the largest number of tenants that are restored after each period of load.
	VerifyCount int

	Shard Shard
	Phase string
	// OwnersPath is the file of the tenants' owners, which PhaseAssign writes and PhaseRun reads.
	OwnersPath string
	// StartAt is when the warm-up begins. Zero is at once.
	StartAt time.Time
}

func (o Options) validate() error {
	isPositive := func(value float64) bool { return value > 0 && !math.IsInf(value, 1) }
	switch {
	case o.TenantCount < 1 || o.VerifyCount < 1 || o.NodeCount < 1:
		return errors.New("--tenants, --verify-tenants and --nodes must be at least 1")
	case !isPositive(o.RateScale) || !isPositive(o.SizeScale) || o.Duration <= 0:
		return errors.New("--rate-scale, --size-scale and --duration must be positive")
	case o.WarmUp < 0 || o.OutageDuration < 0 || o.ForkRate < 0 || o.CreateRate < 0:
		return errors.New("--warm-up, --outage, --fork-rate and --create-rate must not be negative")
	case o.TransactionCount < 0 || o.SampleCount < 0:
		return errors.New("--transactions and --samples must not be negative")
	case slices.ContainsFunc(o.Operations, func(name string) bool { return !slices.Contains(PointOperations, name) }):
		return fmt.Errorf("--operations is %q, expected some of %q", o.Operations, PointOperations)
	case o.ClientCount < 0 || o.SourceCount < 0:
		return errors.New("--clients and --sources must not be negative")
	case o.ActivePercent < 0 || o.ActivePercent > 100:
		return fmt.Errorf("--active-percent is %d, expected 0 to 100", o.ActivePercent)
	case o.CoreCount < 0:
		return fmt.Errorf("--cores is %d, expected at least 0", o.CoreCount)
	case o.Cluster != nil && (len(o.Settings) > 0 || o.CoreCount > 0):
		return errors.New("--set and --cores do not apply to a running cluster")
	}
	_, err := workload.Find(o.Workload)
	return errors.Join(err, process.ValidateCoreCount(o.CoreCount), o.validateSharding(), o.validateClients())
}

func (o Options) validateSharding() error {
	switch {
	case o.Shard.Number < 1 || o.Shard.Number > o.Shard.Count:
		return fmt.Errorf("--shard is %d/%d, expected I/N with I from 1 to N", o.Shard.Number, o.Shard.Count)
	case !slices.Contains([]string{PhaseAll, PhasePrepare, PhaseAssign, PhaseRun}, o.Phase):
		return fmt.Errorf("--phase is %q, expected all, prepare, assign or run", o.Phase)
	case o.Phase != PhaseAll && (o.Cluster == nil || o.Seed == 0):
		return errors.New("--phase needs --cluster and --seed")
	case o.Phase == PhaseAssign && o.OwnersPath == "":
		return errors.New("--phase assign needs --owners")
	case o.Shard.Count > 1 && (o.Phase == PhaseAll || o.Phase == PhaseRun && o.StartAt.IsZero()):
		return errors.New("--shard needs --phase prepare, or --phase run with --start-at")
	}
	return nil
}

func (o Options) getPopulation() workload.Population {
	definition, _ := workload.Find(o.Workload) // validate has checked the name.
	return workload.Population{Seed: o.Seed, TenantCount: o.TenantCount, Workload: definition, RateScale: o.RateScale, SizeScale: o.SizeScale}
}
