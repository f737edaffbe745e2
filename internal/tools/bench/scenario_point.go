package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	// bytesPerHistoryTransaction gives a database of 60 GB a history of 20 million transactions.
	bytesPerHistoryTransaction = 3000
	expiringForkConcurrency    = 64
	maxScannedRowCount         = 2_000_000
	// oltpRowBytes and oltpBodyBytes are a row's share of the file, rounded up, and the length of its body.
	oltpRowBytes, oltpBodyBytes = 470, 400
	// maxRestoredBytes keeps the exactness check from needing the space of a second large database.
	maxRestoredBytes = 10e9
)

// PointOperations lists the values of Options.Operations, in the order in which they run.
// A rewind is last, because it starts a generation and so ends the long history.
var PointOperations = []string{
	"query", "scan", "fork", "fork-scan", "fork-writes", "expiring-forks", "reset", "rewind", "bulk-rewind",
}

// pointTrial measures the ways of getting back a past point of one tenant.
type pointTrial struct {
	*trial
	source  workload.Tenant
	commits []recordedCommit
}

func (t *trial) runPointInTime(ctx context.Context) error {
	t.service.SpreadsTenants = true
	source := t.getPopulation().BuildTenant(0, workload.ClassBusy, float64(t.SizeBytes), 0, workload.Burst{})
	p := &pointTrial{trial: t, source: source}
	if err := p.prepareSource(ctx); err != nil {
		return err
	}
	measurements := []func(context.Context) error{
		p.measureQueries, p.measureScan, p.measureForks, p.measureForkScan, p.measureForkWrites,
		p.measureExpiringForks, p.measureResets, p.measureRewinds, p.measureBulkRewinds,
	}
	for index, name := range PointOperations {
		if slices.Contains(t.Operations, name) {
			slog.Info("measuring", "operation", name)
			if err := measurements[index](ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	if source.SizeBytes > maxRestoredBytes {
		return nil
	}
	check, err := t.commitOnce(ctx, source)
	if err != nil {
		return err
	}
	return t.runChecks(ctx, []restoreCheck{check})
}

func (p *pointTrial) prepareSource(ctx context.Context) (err error) {
	if err = p.findSourceOwner(ctx); failure.CodeOf(err) == failure.TenantNotFound {
		err = p.createTenants(ctx, []workload.Tenant{p.source})
	}
	if err != nil {
		return err
	}
	count := cmp.Or(p.TransactionCount, max(p.source.SizeBytes/bytesPerHistoryTransaction, recordedCommitCount))
	if p.commits, err = p.commitHistory(ctx, p.source, count); err != nil {
		return err
	}
	owner := p.service.FindOwner(p.source.Name)
	status, syncErr := owner.SyncTenant(ctx, p.source.Name)
	generations, err := owner.ListGenerations(ctx, p.source.Name)
	for _, generation := range slices.Backward(generations) {
		if generation.SnapshotBytes > 0 {
			p.result.Metrics.add("transactions_since_snapshot_count", float64(status.CommitTxid-generation.BaseTxid))
			p.result.Metrics.add("segment_count", float64(len(generation.Segments)))
			break
		}
	}
	return errors.Join(syncErr, err)
}

func (p *pointTrial) findSourceOwner(ctx context.Context) error {
	status, err := p.service.ChooseNode().GetStatus(ctx, p.source.Name)
	p.service.SetOwner(p.source.Name, status.Owner)
	return err
}

func (p *pointTrial) chooseCommit() recordedCommit { return p.commits[rand.IntN(len(p.commits))] }

func (p *pointTrial) formatPastDatabase(commit recordedCommit) string {
	return fmt.Sprintf("%s@%d", p.source.Name, commit.Txid)
}

// measureCold restarts every node, which empties its caches, and returns the seconds that operation takes.
func (p *pointTrial) measureCold(ctx context.Context, operation func(*client.Client) error) (measure.Number, error) {
	if err := cmp.Or(p.service.RestartAllNodes(ctx), p.findSourceOwner(ctx)); err != nil {
		return 0, err
	}
	start := time.Now()
	err := operation(p.service.ChooseNode().Client)
	return measure.Number(time.Since(start).Seconds()), err
}

func (p *pointTrial) collectSamples(metricPrefix string, takeSample func() (measure.Number, error)) (err error) {
	durations := make([]measure.Number, p.SampleCount)
	for index := range durations {
		if durations[index], err = takeSample(); err != nil {
			return err
		}
	}
	p.result.Metrics.addDistribution(metricPrefix, durations)
	return nil
}

func (p *pointTrial) measureQueries(ctx context.Context) error {
	return p.collectSamples("first_query", func() (measure.Number, error) {
		commit := p.chooseCommit()
		return p.measureCold(ctx, func(node *client.Client) error {
			return checkIndexedRow(ctx, node, p.formatPastDatabase(commit), commit)
		})
	})
}

func (p *pointTrial) measureScan(ctx context.Context) error {
	commit := p.chooseCommit()
	database := p.formatPastDatabase(commit)
	if err := p.measureColdScan(ctx, "scan", database); err != nil {
		return err
	}
	return checkLastEvent(ctx, p.service.ChooseNode().Client, database, commit, 0)
}

func (p *pointTrial) measureColdScan(ctx context.Context, metricPrefix, database string) error {
	rowCount := min(p.source.SizeBytes/oltpRowBytes, maxScannedRowCount)
	seconds, err := p.measureCold(ctx, func(node *client.Client) error {
		return checkSingleRow(ctx, node.WithQueryTimeout(time.Hour), database, client.Values{rowCount * oltpBodyBytes},
			"SELECT sum(octet_length(body)) FROM items WHERE id <= ?", rowCount)
	})
	if err == nil {
		p.result.Metrics.add(metricPrefix+"_s", float64(seconds))
		p.result.Metrics.add(metricPrefix+"_mb_per_s", float64(rowCount*oltpBodyBytes)/1e6/float64(seconds))
	}
	return err
}

// forkAndWrite creates the fork name at commit, with the further request fields, and commits to it.
func (p *pointTrial) forkAndWrite(ctx context.Context, name string, commit recordedCommit, fields map[string]any) error {
	fields["name"], fields["txid"] = name, commit.Txid
	status, err := client.Call[adminapi.TenantStatus](
		ctx, p.service.ChooseNode().Client, http.MethodPost, "/v1/tenants/"+p.source.Name+"/fork", fields)
	if err != nil {
		return err
	}
	p.service.SetOwner(name, status.Owner)
	fork := p.source
	fork.Name = name
	_, err = p.commitOnce(ctx, fork)
	return err
}

func (p *pointTrial) checkAndDeleteFork(ctx context.Context, name string, commit recordedCommit) error {
	node := p.service.FindOwner(name).Client
	checkErr := checkLastEvent(ctx, node, name, commit, 1)
	_, err := node.DeleteTenant(ctx, name)
	return errors.Join(checkErr, err)
}

func (p *pointTrial) generateForkName() string {
	return fmt.Sprintf("%s-%x", p.source.Name, rand.Uint64())
}

func (p *pointTrial) measureForks(ctx context.Context) error {
	return p.collectSamples("fork_to_first_write", func() (measure.Number, error) {
		name, commit := p.generateForkName(), p.chooseCommit()
		seconds, err := p.measureCold(ctx, func(*client.Client) error {
			return p.forkAndWrite(ctx, name, commit, map[string]any{})
		})
		if err != nil {
			return 0, err
		}
		return seconds, p.checkAndDeleteFork(ctx, name, commit)
	})
}

func (p *pointTrial) measureExpiringForks(ctx context.Context) error {
	names, commit := make([]string, p.TenantCount), p.chooseCommit()
	for index := range names {
		names[index] = p.generateForkName()
	}
	visitForks := func(visit func(context.Context, string) error) error {
		return runConcurrently(ctx, names, expiringForkConcurrency, visit)
	}
	var seconds measure.Number
	traffic, err := p.measureTraffic(ctx, func() (err error) {
		seconds, err = p.measureCold(ctx, func(*client.Client) error {
			return visitForks(func(ctx context.Context, name string) error {
				return p.forkAndWrite(ctx, name, commit, map[string]any{"expires_in": "1h"})
			})
		})
		return cmp.Or(err, visitForks(func(ctx context.Context, name string) error {
			_, err := p.service.FindOwner(name).SyncTenant(ctx, name)
			return err
		}))
	})
	if err != nil {
		return err
	}
	p.result.Metrics.add("expiring_forks_writable_s", float64(seconds))
	uploadedBytes := traffic.after.BytesReceived - traffic.before.BytesReceived
	p.result.Metrics.add("uploaded_per_expiring_fork_mb", float64(uploadedBytes)/1e6/float64(len(names)))
	return visitForks(func(ctx context.Context, name string) error { return p.checkAndDeleteFork(ctx, name, commit) })
}
