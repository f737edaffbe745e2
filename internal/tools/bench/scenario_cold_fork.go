package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	coldWriterCount = 32
	// A fork gets warm by its writes, so they end at whichever limit comes first.
	maxColdWriteCount    = 2000
	maxColdWriteDuration = 10 * time.Second
)

// createSharedFork returns a fork that has one commit of its own, and is never hydrated.
func (p *pointTrial) createSharedFork(ctx context.Context) (name string, commit recordedCommit, err error) {
	name, commit = p.generateForkName(), p.chooseCommit()
	return name, commit, p.forkAndWrite(ctx, name, commit, map[string]any{"expires_in": "1h"})
}

func (p *pointTrial) measureForkScan(ctx context.Context) error {
	name, commit, err := p.createSharedFork(ctx)
	if err == nil {
		err = p.measureColdScan(ctx, "fork_scan", name)
	}
	if err != nil {
		return err
	}
	return p.checkAndDeleteFork(ctx, name, commit)
}

func (p *pointTrial) measureForkWrites(ctx context.Context) error {
	name, commit, err := p.createSharedFork(ctx)
	if err != nil {
		return err
	}
	var latencies []measure.Number
	seconds, err := p.measureCold(ctx, func(*client.Client) (err error) {
		latencies, err = p.commitConcurrently(ctx, name)
		return err
	})
	if err != nil {
		return err
	}
	p.result.Metrics.add("fork_writes_per_s", float64(len(latencies))/float64(seconds))
	p.result.Metrics.addDistribution("fork_write", latencies)
	node := p.service.FindOwner(name).Client
	if err := checkLastEvent(ctx, node, name, commit, 1+len(latencies)); err != nil {
		return err
	}
	_, err = node.DeleteTenant(ctx, name)
	return err
}

// commitConcurrently runs the source's workload on fork in a closed loop, and returns the seconds of each commit.
func (p *pointTrial) commitConcurrently(ctx context.Context, fork string) (latencies []measure.Number, _ error) {
	var mutex sync.Mutex
	var startedCount atomic.Int64
	startTime := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for range coldWriterCount {
		group.Go(func() error {
			builder := workload.NewTransactionBuilder(p.source)
			for {
				number, requestTime := startedCount.Add(1), time.Now()
				if number > maxColdWriteCount || requestTime.Sub(startTime) > maxColdWriteDuration {
					return nil
				}
				sequence := startTime.UnixMicro() + number
				if _, err := p.service.Commit(ctx, fork, builder.Build(sequence, sequence)); err != nil {
					return fmt.Errorf("commit transaction %d to %s: %w", number, fork, err)
				}
				mutex.Lock()
				latencies = append(latencies, measure.Number(time.Since(requestTime).Seconds()))
				mutex.Unlock()
			}
		})
	}
	err := group.Wait()
	return latencies, err
}
