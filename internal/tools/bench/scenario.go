package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const litestreamFastSyncInterval = 250 * time.Millisecond

// Scenario is one benchmark.
type Scenario struct {
	Name, Description string
	// SupportsLitestream is set if the scenario also runs against Litestream.
	SupportsLitestream bool
	// NeedsOwnCluster is set if the scenario controls processes or injects faults.
	NeedsOwnCluster bool

	defaults  Parameters
	nodeCount int
	// hasNoLoad makes Litestream's sync interval irrelevant.
	hasNoLoad       bool
	runsPerWorkload bool
	// usesFiles sends the load to local files that an agent follows. Unless hasNoLoad is set, a trial without backup is added.
	usesFiles bool
	runTrial  func(*trial, context.Context) error
}

// ListScenarios returns every scenario. The first is the default.
func ListScenarios() []Scenario {
	return []Scenario{
		{Name: "one-server", Description: "Lag, latency, requests, bytes, CPU and cost of 50 tenants on one node",
			SupportsLitestream: true, runTrial: (*trial).runOneServer},
		{Name: "workloads", Description: "The one-server scenario with each workload",
			SupportsLitestream: true, NeedsOwnCluster: true, runsPerWorkload: true, runTrial: (*trial).runOneServer},
		{Name: "during-snapshot", Description: "Latency and lag while the busy tenant takes a snapshot",
			runTrial: (*trial).runDuringSnapshot},
		{Name: "bulk", Description: "Latency and lag beside a neighbour's bulk transaction",
			SupportsLitestream: true, defaults: Parameters{SizeBytes: 256e6}, runTrial: (*trial).runBulk},
		{Name: "cpu-starvation", Description: "Latency and lag while other processes compete for the node's cores",
			SupportsLitestream: true, NeedsOwnCluster: true, defaults: Parameters{CoreCount: 4}, runTrial: (*trial).runCPUStarvation},
		{Name: "outage", Description: "Time until lag is under 2 s after a store outage",
			SupportsLitestream: true, NeedsOwnCluster: true, defaults: Parameters{OutageDuration: time.Minute}, runTrial: (*trial).runOutage},
		{Name: "restart", Description: "The pause of writes in a rolling restart, and the bytes uploaded after a crash",
			SupportsLitestream: true, NeedsOwnCluster: true, defaults: Parameters{SizeBytes: 1e9, Duration: 30 * time.Second},
			runTrial: (*trial).runRestart},
		{Name: "machine-loss", Description: "Recovery from the loss of the owner and its disk under load",
			defaults: Parameters{SizeBytes: 1e9, WarmUp: time.Minute}, runTrial: (*trial).runMachineLoss},
		{Name: "dense-loss", Description: "Recovery from a frozen node with 2,500 tenants, of which 5% are active",
			NeedsOwnCluster: true, nodeCount: 9, runTrial: (*trial).runDenseLoss,
			defaults: Parameters{TenantCount: 2500, ActivePercent: 100 / activeTenantInterval, Entry: service.EntryRandom}},
		{Name: "zone-loss", Description: "Recovery from a frozen third of the nodes, with 5% of the tenants active",
			NeedsOwnCluster: true, nodeCount: 12, runTrial: (*trial).runZoneLoss,
			defaults: Parameters{TenantCount: 12_000, ZoneCount: zoneCount, ActivePercent: 100 / activeTenantInterval, Entry: service.EntryRandom}},
		{Name: "restore", Description: "Snapshot and restore of a large database, beside the disk's write rate",
			SupportsLitestream: true, NeedsOwnCluster: true, hasNoLoad: true, defaults: Parameters{SizeBytes: 4e9}, runTrial: (*trial).runRestore},
		{Name: "worst-point", Description: "The slowest restore in a busy tenant's history",
			defaults: Parameters{TenantCount: 1, Duration: 10 * time.Minute}, runTrial: (*trial).runWorstPoint},
		{Name: "fork", Description: "Time from a fork request to the fork's first acknowledged write",
			defaults: Parameters{TenantCount: 100, Duration: 20 * time.Second}, runTrial: (*trial).runFork},
		{Name: "fork-burst", Description: "1,000 forks at once, and the commits of other tenants meanwhile",
			defaults: Parameters{TenantCount: 1000, SizeBytes: 600e3, Duration: 10 * time.Second, Entry: service.EntryRandom},
			runTrial: (*trial).runForkBurst},
		{Name: "churn", Description: "Rate and latency of 200 clients that create tenants, and then also write and delete",
			defaults: Parameters{ClientCount: 200, Duration: 20 * time.Second, Entry: service.EntryRandom},
			runTrial: (*trial).runChurn},
		{Name: "point-in-time", Description: "Query, fork and rewind of a past point of one tenant, with empty caches",
			NeedsOwnCluster: true, defaults: Parameters{SizeBytes: 4e9, TenantCount: 500, SampleCount: 20},
			runTrial: (*trial).runPointInTime},
		{Name: "idle", Description: "Memory, descriptors, requests and restart time with 2,500 idle tenants",
			NeedsOwnCluster: true, defaults: Parameters{TenantCount: 2500, WarmUp: 8 * time.Minute}, runTrial: (*trial).runIdle},
		{Name: "dense", Description: "Lag, CPU, memory, descriptors and requests with 2,500 tenants a node, 5% active",
			NeedsOwnCluster: true, nodeCount: 4, runTrial: (*trial).runDense, defaults: Parameters{
				TenantCount: 10_000, Entry: service.EntryRandom, WarmUp: 90 * time.Second, PollInterval: 100 * time.Millisecond,
			}},
		{Name: "throughput", Description: "The highest rate with lag under 2 s, and the behaviour at twice that rate",
			defaults: Parameters{StartRate: 2000, Duration: 20 * time.Second, WarmUp: 2 * time.Second}, runTrial: (*trial).runThroughput},
		{Name: "clients", Description: "Rate and CPU time of sequential, interactive, read-heavy and saturating clients",
			defaults: Parameters{Duration: 20 * time.Second, WarmUp: 2 * time.Second}, runTrial: (*trial).runClients},
		{Name: "agent", Description: "Lag, CPU, the writer's latency, WAL size, requests and bytes of 50 local files, also without backup",
			SupportsLitestream: true, NeedsOwnCluster: true, usesFiles: true, runTrial: (*trial).runAgent},
		{Name: "agent-idle", Description: "CPU, memory and requests of an agent with 2,500 idle files",
			NeedsOwnCluster: true, usesFiles: true, hasNoLoad: true, defaults: Parameters{TenantCount: 2500, WarmUp: time.Minute},
			runTrial: (*trial).runIdleAgent},
		{Name: "fleet", Description: "Skewed tenants on many nodes, with creates and forks, from one or more load generators",
			defaults: Parameters{TenantCount: 100, SizeBytes: 60e9, ForkRate: 0.2, CreateRate: 0.1}, runTrial: (*trial).runFleet},
	}
}

// GetDefaults returns the options of the scenario at its defined size.
func (s Scenario) GetDefaults() Options {
	parameters := s.defaults
	parameters.Workload, parameters.RateScale, parameters.SizeScale = workload.OLTP.Name, 1, 1
	parameters.Transport, parameters.Entry = service.TransportHTTP, cmp.Or(parameters.Entry, service.EntryOwner)
	parameters.TenantCount = cmp.Or(parameters.TenantCount, 50)
	parameters.WarmUp = cmp.Or(parameters.WarmUp, 5*time.Second)
	parameters.Duration = cmp.Or(parameters.Duration, time.Minute)
	return Options{
		Parameters: parameters, Directory: os.TempDir(), StoreProfile: emulator.ProfileS3,
		NodeCount:   cmp.Or(s.nodeCount, devcluster.DefaultNodeCount),
		VerifyCount: 64, Shard: Shard{Number: 1, Count: 1}, Phase: PhaseAll, Operations: PointOperations,
		Patterns: ListClientPatterns(),
	}
}

// Run runs the scenario against each system in turn. A zero seed is replaced by a random one.
// If a trial fails, Run returns its error together with a report that is marked void.
func (s Scenario) Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	for _, path := range options.LitestreamPaths {
		if _, err := exec.LookPath(path); err != nil {
			return nil, failure.Errorf(failure.InvalidRequest, "--litestream: %w", err)
		}
	}
	options.Seed = cmp.Or(options.Seed, 1+uint64(rand.Uint32()))
	trials, err := selectTrials(s.listTrials(options), options.SystemNames)
	if err != nil {
		return nil, err
	}
	report := &Report{Scenario: s.Name, Parameters: options.Parameters, Settings: options.Settings}
	if options.Cluster == nil {
		report.StoreProfile = options.StoreProfile
	}
	for _, current := range trials {
		err := current.execute(ctx, s.runTrial)
		report.Results = append(report.Results, current.results...)
		if err != nil {
			err = fmt.Errorf("%s with seed %d: %w", current.getSystemName(), options.Seed, err)
			report.VoidReason = err.Error()
			return report, err
		}
	}
	return report, nil
}

func (s Scenario) listTrials(options Options) (trials []*trial) {
	for _, definition := range workload.List() {
		isSelected := definition.Name == options.Workload
		if s.runsPerWorkload {
			isSelected = options.IncludesHeldOut || !definition.HeldOut
		}
		if !isSelected {
			continue
		}
		variant := options
		variant.Workload = definition.Name
		trials = append(trials, &trial{Options: variant, usesFiles: s.usesFiles})
		if s.usesFiles && !s.hasNoLoad {
			trials = append(trials, &trial{Options: variant, usesFiles: true, hasNoBackup: true})
		}
		for _, path := range options.LitestreamPaths {
			trials = append(trials, &trial{Options: variant, litestreamPath: path})
			if !s.hasNoLoad {
				trials = append(trials, &trial{Options: variant, litestreamPath: path, syncInterval: litestreamFastSyncInterval})
			}
		}
	}
	return trials
}

// selectTrials returns the trials of systemNames, or all trials if systemNames is empty.
func selectTrials(trials []*trial, systemNames []string) (selected []*trial, err error) {
	var knownNames []string
	for _, current := range trials {
		name := current.getSystemName()
		if !slices.Contains(knownNames, name) {
			knownNames = append(knownNames, name)
		}
		if len(systemNames) == 0 || slices.Contains(systemNames, name) {
			selected = append(selected, current)
		}
	}
	for _, name := range systemNames {
		if !slices.Contains(knownNames, name) {
			return nil, failure.Errorf(failure.InvalidRequest, "--systems has %q, expected one of %q", name, knownNames)
		}
	}
	return selected, nil
}
