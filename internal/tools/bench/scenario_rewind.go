package bench

import (
	"cmp"
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

const (
	rewoundCommitCount = 200
	// writerInterval separates the writes that measure the pause. They continue for writerDuration after the reply.
	writerInterval, writerDuration = 10 * time.Millisecond, time.Second
	writerSQL                      = "UPDATE items SET score = score + 1 WHERE id = 1"
	// noticeDelayPerByte, 5 s a GB, passes between a bulk update and its rewind. A standby replays it meanwhile.
	noticeDelayPerByte = 5 * time.Nanosecond
	// bulkUpdateSQL changes a tenth of every row, which countUpdatedSQL recognizes.
	bulkUpdateSQL   = "UPDATE items SET body = hex(randomblob(19)) || '##' || substr(body, 41)"
	countUpdatedSQL = "SELECT count(*) FROM items WHERE id <= 10000 AND substr(body, 39, 2) = '##'"
)

// rewindSample sets the tenant name to the state after target, which is in its source if name is a fork.
type rewindSample struct {
	name   string
	target recordedCommit
	isFork bool
}

func (p *pointTrial) measureRewinds(ctx context.Context) error {
	return p.collectRewindSamples(ctx, "rewind", func() (rewindSample, error) {
		commits, err := p.commitHistory(ctx, p.source, 1+rewoundCommitCount)
		if err != nil {
			return rewindSample{}, err
		}
		return rewindSample{name: p.source.Name, target: commits[0]}, nil
	})
}

func (p *pointTrial) measureBulkRewinds(ctx context.Context) error {
	return p.collectRewindSamples(ctx, "bulk_rewind", func() (rewindSample, error) {
		commits, err := p.commitHistory(ctx, p.source, 1)
		if err != nil {
			return rewindSample{}, err
		}
		owner := p.service.FindOwner(p.source.Name).WithQueryTimeout(time.Hour)
		if _, err = owner.ExecuteSQL(ctx, p.source.Name, bulkUpdateSQL); err == nil {
			_, err = owner.SyncTenant(ctx, p.source.Name)
		}
		contextutil.Sleep(ctx, time.Duration(p.source.SizeBytes)*noticeDelayPerByte)
		return rewindSample{name: p.source.Name, target: commits[0]}, err
	})
}

func (p *pointTrial) measureResets(ctx context.Context) error {
	fork, commit := p.source, p.chooseCommit()
	fork.Name = p.generateForkName()
	if err := p.forkAndWrite(ctx, fork.Name, commit, map[string]any{"expires_in": "1h"}); err != nil {
		return err
	}
	return p.collectRewindSamples(ctx, "reset", func() (rewindSample, error) {
		_, err := p.commitHistory(ctx, fork, rewoundCommitCount)
		return rewindSample{name: fork.Name, target: commit, isFork: true}, err
	})
}

// collectRewindSamples reports the time of each reply, and that of the slowest write beside it.
func (p *pointTrial) collectRewindSamples(ctx context.Context, metricPrefix string, prepare func() (rewindSample, error)) error {
	var pauses []measure.Number
	err := p.collectSamples(metricPrefix, func() (measure.Number, error) {
		sample, err := prepare()
		if err = cmp.Or(err, p.waitUntilSettled(ctx)); err != nil {
			return 0, err
		}
		var reply, pause time.Duration
		_, err = p.measureCold(ctx, func(node *client.Client) (err error) {
			reply, pause, err = sample.measureBesideWriter(ctx, node)
			return cmp.Or(err, checkLastEvent(ctx, node, sample.name, sample.target, 0),
				checkSingleRow(ctx, node, sample.name, client.Values{int64(0)}, countUpdatedSQL))
		})
		pauses = append(pauses, measure.Number(pause.Seconds()))
		return measure.Number(reply.Seconds()), err
	})
	p.result.Metrics.addDistribution(metricPrefix+"_write_pause", pauses)
	return err
}

// waitUntilSettled returns once the source has no pending snapshot, and has the standby that its size calls for.
func (p *pointTrial) waitUntilSettled(ctx context.Context) error {
	needsStandby := p.source.SizeBytes >= config.Default().StandbySizeBytes || p.Settings["standby_size_bytes"] == "1"
	for contextutil.Sleep(ctx, 100*time.Millisecond) {
		status, err := p.service.ChooseNode().GetStatus(ctx, p.source.Name)
		if err != nil || status.Hydrated && status.SnapshotPendingSince == nil && (status.Standby != "" || !needsStandby) {
			return err
		}
	}
	return ctx.Err()
}

func (s rewindSample) measureBesideWriter(ctx context.Context, node *client.Client) (reply, slowestWrite time.Duration, _ error) {
	if _, err := node.ExecuteSQL(ctx, s.name, writerSQL); err != nil { // It opens the database.
		return 0, 0, err
	}
	writing, stopWriting := context.WithCancel(ctx)
	defer stopWriting()
	waitForWriter := parallel.Start(func() (slowest time.Duration, _ error) {
		for contextutil.Sleep(writing, writerInterval) {
			start := time.Now()
			_, err := node.ExecuteSQL(ctx, s.name, writerSQL)
			for failure.CodeOf(err) == engine.CodeBusy {
				_, err = node.ExecuteSQL(ctx, s.name, writerSQL)
			}
			if slowest = max(slowest, time.Since(start)); err != nil {
				return slowest, err
			}
		}
		return slowest, nil
	})
	restore, start := node.RestoreTenant, time.Now()
	if s.isFork {
		restore = node.ResetFork
	}
	_, err := restore(ctx, s.name, chain.AtTxid(chain.Txid(s.target.Txid)))
	reply = time.Since(start)
	time.AfterFunc(writerDuration, stopWriting)
	slowestWrite, writeErr := waitForWriter()
	return reply, slowestWrite, errors.Join(err, writeErr)
}
