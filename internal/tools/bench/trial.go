package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/bench/agent"
	"bilberry.dev/bilberry/internal/tools/bench/application"
	"bilberry.dev/bilberry/internal/tools/bench/litestream"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	setupConcurrency = 16
	// nodesPerConcurrencyLimit is the largest cluster for which setupConcurrency and restoreConcurrency apply unscaled.
	nodesPerConcurrencyLimit = 40
	// pollSpacing bounds the position polls of all nodes of a cluster that this process has started.
	pollSpacing = 500 * time.Microsecond
)

// system is what Bilberry and Litestream have in common.
type system interface {
	load.Target
	// AddTenant may move the file at path. StartBackup returns once every added tenant has a snapshot.
	AddTenant(ctx context.Context, tenant, path string) error
	StartBackup(ctx context.Context) error
	RestoreLatest(ctx context.Context, tenant, path string) (process.Usage, error)
	MeasureSnapshot(ctx context.Context, tenant string) (process.Usage, error)
	MeasureRetainedBytes(ctx context.Context, tenant string) (int64, error)
	ReadCPUSeconds(ctx context.Context) (float64, error)
	ReadStoreStats(ctx context.Context) (emulator.Stats, error)
	SetStoreFaults(ctx context.Context, rules ...emulator.Rule) error
	Kill() error
	Restart(ctx context.Context) error
	Close() error
}

// trial is one run of a scenario against one system with one workload.
type trial struct {
	Options
	litestreamPath string
	syncInterval   time.Duration
	// usesFiles sends the load to local files, of which hasNoBackup makes no backup.
	usesFiles, hasNoBackup bool

	system system
	// service is nil unless the system is Bilberry, agent unless it is its agent, and files if the nodes run the SQL.
	service *service.Service
	agent   *agent.Server
	files   *application.Files
	// result is the last of results.
	result  *Result
	results []*Result

	recordsTransfers bool
	transferMutex    sync.Mutex
}

func (t *trial) getSystemName() string {
	switch {
	case t.hasNoBackup:
		return "none"
	case t.litestreamPath == "":
		return "bilberry"
	case t.syncInterval == 0:
		return filepath.Base(t.litestreamPath)
	}
	return fmt.Sprintf("%s@%s", filepath.Base(t.litestreamPath), t.syncInterval)
}

// startResult makes further metrics go to a new result.
func (t *trial) startResult(variant string) {
	t.result = &Result{System: t.getSystemName(), Variant: variant}
	t.results = append(t.results, t.result)
}

func (t *trial) execute(ctx context.Context, runScenario func(*trial, context.Context) error) (err error) {
	if t.Directory, err = os.MkdirTemp(t.Directory, "bilberry-bench-"); err != nil {
		return err
	}
	if !t.KeepsData {
		defer os.RemoveAll(t.Directory)
	}
	if t.OutputDirectory, err = os.MkdirTemp(cmp.Or(t.OutputDirectory, t.Directory), "bilberry-restored-"); err != nil {
		return err
	}
	defer os.RemoveAll(t.OutputDirectory)
	slog.Info("starting", "system", t.getSystemName(), "workload", t.Workload, "seed", t.Seed, "directory", t.Directory)
	if err := t.startSystem(ctx); err != nil {
		return err
	}
	t.startResult(t.Workload)
	return errors.Join(runScenario(t, ctx), t.system.Close())
}

func (t *trial) startSystem(ctx context.Context) (err error) {
	cluster := devcluster.Options{
		Binary: t.Binary, Directory: cmp.Or(t.ClusterDirectory, t.Directory),
		NodeCount: t.NodeCount, ZoneCount: t.ZoneCount, StoreProfile: t.StoreProfile, Settings: t.Settings,
	}
	switch {
	case t.litestreamPath != "":
		server, err := litestream.Start(ctx, litestream.Options{
			Binary: t.litestreamPath, SyncInterval: t.syncInterval, CoreCount: t.CoreCount,
			EmulatorBinary: t.Binary, StoreProfile: t.StoreProfile, Directory: t.Directory,
		})
		if err == nil {
			t.system, t.files = server, server.Files
		}
		return err
	case t.Cluster != nil:
		t.service, err = service.Connect(t.Binary, *t.Cluster)
	default:
		cluster.OnExit = func(child *devcluster.Process, err error) {
			slog.Error("a process of the cluster exited", "error", err, "log_tail", child.ReadLogTail(4<<10))
		}
		t.service, err = service.Start(ctx, cluster, t.CoreCount)
	}
	if t.system = t.service; err == nil {
		t.service.Transport, t.service.Entry = t.Transport, t.Entry
		t.service.PollInterval = max(t.PollInterval, time.Duration(t.NodeCount)*pollSpacing)
	}
	if err == nil && t.usesFiles {
		t.useAgent()
	}
	return err
}

// createTenants builds the initial databases and imports them into the system.
func (t *trial) createTenants(ctx context.Context, tenants []workload.Tenant) error {
	slog.Info("creating tenants", "count", len(tenants))
	if err := runConcurrently(ctx, tenants, t.scaleConcurrency(setupConcurrency), t.createTenant); err != nil {
		return err
	}
	return t.system.StartBackup(ctx)
}

// scaleConcurrency raises limit for a large cluster that this process has started. Imports and restores mostly wait for the store.
func (t *trial) scaleConcurrency(limit int) int {
	return max(limit, t.NodeCount*limit/nodesPerConcurrencyLimit)
}

func (t *trial) createTenant(ctx context.Context, tenant workload.Tenant) error {
	path := filepath.Join(t.Directory, tenant.Name+".db")
	defer os.Remove(path)
	if err := workload.BuildFile(ctx, tenant, path); err != nil {
		return err
	}
	err := t.timeTransfer("import", path, func() error { return t.system.AddTenant(ctx, tenant.Name, path) })
	// An interrupted prepare phase can be repeated.
	if err != nil && (t.Phase != PhasePrepare || failure.CodeOf(err) != failure.TenantExists) {
		return fmt.Errorf("create %s: %w", tenant.Name, err)
	}
	return nil
}

// runConcurrently calls visit for each item, at most limit at a time, and stops at the first error.
func runConcurrently[Item any](ctx context.Context, items []Item, limit int, visit func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, item)
		})
	}
	return group.Wait()
}
