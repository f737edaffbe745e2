// Package checker tests the promises in docs/use/guarantees.md from outside: it records what
// clients send and receive while a cluster fails, and then judges the record.
package checker

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/checker/driver"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/judge"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// clusterRun is the part of a campaign that uses one cluster.
type clusterRun struct {
	Options
	directory string
	recorder  *history.Recorder
}

// RunCampaign returns a report for each cluster. An error means that a check could not be completed.
func RunCampaign(ctx context.Context, options Options) (reports []*judge.Report, err error) {
	var binaryErr, directoryErr error
	options.Binary, binaryErr = filepath.Abs(options.Binary)
	options.OutputDirectory, directoryErr = filepath.Abs(options.OutputDirectory)
	if err := errors.Join(options.validate(), binaryErr, directoryErr); err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	var mutex sync.Mutex
	var runs sync.WaitGroup
	slots := semaphore.NewWeighted(int64(options.Concurrency))
	for range options.ClusterCount {
		if slots.Acquire(ctx, 1) != nil {
			break
		}
		run := &clusterRun{Options: options, directory: filepath.Join(options.OutputDirectory, fmt.Sprintf("seed-%d", options.Seed))}
		options.Seed++
		runs.Go(func() {
			defer slots.Release(1)
			report, runErr := run.checkCluster(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			if runErr != nil {
				slog.Error("the check of a cluster was not completed", "seed", run.Seed, "error", runErr)
				err = errors.Join(err, fmt.Errorf("seed %d: %w", run.Seed, runErr))
			} else {
				reports = append(reports, report)
			}
		})
	}
	runs.Wait()
	return reports, cmp.Or(ctx.Err(), err)
}

func (r *clusterRun) getScratchDirectory() string { return filepath.Join(r.directory, "scratch") }

func (r *clusterRun) getClusterDirectory() string { return filepath.Join(r.directory, "cluster") }

// checkCluster keeps a local cluster's logs and store only if the check fails.
func (r *clusterRun) checkCluster(ctx context.Context) (report *judge.Report, err error) {
	if err := os.MkdirAll(r.getScratchDirectory(), 0o700); err != nil {
		return nil, err
	}
	historyPath := filepath.Join(r.directory, "history.jsonl")
	header := history.Header{Seed: r.Seed, IsExternal: r.ClusterPath != "", Minimums: r.Minimums}
	if header.IsExternal {
		header.Minimums.OverlappingDamageCount = 0 // The checker damages no object of a running cluster.
	}
	if r.recorder, err = history.Create(historyPath, header); err != nil {
		return nil, err
	}
	defer os.RemoveAll(r.getScratchDirectory())
	recordHistory := r.recordLocalHistory
	if header.IsExternal {
		recordHistory = r.recordExternalHistory
	}
	if err = recordHistory(ctx); errors.Is(err, driver.ErrLiveness) {
		err = nil // The judge reports it.
	}
	if err := errors.Join(err, r.recorder.Close()); err != nil {
		return nil, err
	}
	r.logPhase("judging the history")
	if report, err = judge.CheckFile(historyPath); err == nil && len(report.Violations) == 0 {
		err = os.RemoveAll(r.getClusterDirectory())
	}
	return report, err
}

func (r *clusterRun) logPhase(phase string) {
	slog.Info(phase, "seed", r.Seed, "elapsed", r.recorder.ReadClock().Round(time.Second))
}

func (r *clusterRun) newDriver(cluster devcluster.Info) *driver.Driver {
	return driver.New(driver.Options{
		Cluster: cluster, Recorder: r.recorder, Binary: r.Binary, ScratchDirectory: r.getScratchDirectory(),
		NamePrefix: "check-" + strings.ToLower(rand.Text()[:6]), Seed: r.Seed, LivenessTimeout: r.LivenessTimeout,
	})
}

// runLoadAndAudit creates the tenants, keeps them under load during injectFaults, and audits them.
func (r *clusterRun) runLoadAndAudit(ctx context.Context, clients *driver.Driver, injectFaults func() error) error {
	r.logPhase("creating the tenants")
	if err := clients.CreateTenants(ctx, r.TenantCount); err != nil {
		return err
	}
	r.logPhase("running the load and the faults")
	stopLoad := clients.StartLoad(ctx, r.Load)
	err := injectFaults()
	stopLoad()
	if err != nil {
		return err
	}
	r.logPhase("auditing the tenants")
	return clients.Audit(ctx)
}
