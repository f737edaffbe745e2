package load

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	// maxSenderCount bounds the concurrent requests of one tenant. Further transactions
	// wait in a queue, and their latency still counts from the scheduled time.
	maxSenderCount = 2048
	queueTimeout   = 10 * time.Second
)

// Tenant is a tenant under load. It is safe for concurrent use.
type Tenant struct {
	workload.Tenant

	run              *Run
	mutex            sync.Mutex
	history          measure.History
	queue            []measure.Attempt
	senderCount      int
	acknowledgedTxid uint64
	publishedTxid    uint64
}

// GetAcknowledgedTxid returns the highest acknowledged txid.
func (t *Tenant) GetAcknowledgedTxid() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.acknowledgedTxid
}

// HasUnpublishedCommit reports whether an acknowledged commit is above every observed position.
func (t *Tenant) HasUnpublishedCommit() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.acknowledgedTxid > t.publishedTxid
}

// IsActive reports whether the tenant has a request in progress or an unpublished commit.
func (t *Tenant) IsActive() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.senderCount > 0 || t.acknowledgedTxid > t.publishedTxid
}

// ObservePosition records that owner shows txid as published now.
func (t *Tenant) ObservePosition(txid uint64, owner string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if txid > t.publishedTxid {
		t.publishedTxid = txid
		t.history.Observations = append(t.history.Observations, measure.Observation{Time: t.run.GetElapsed(), Txid: txid, Owner: owner})
	}
}

// dispatchArrivals never waits for a response.
func (t *Tenant) dispatchArrivals(ctx context.Context, arrivals iter.Seq[time.Duration]) {
	sequence := t.history.FirstSequence
	for scheduled := range arrivals {
		if !t.run.SleepUntil(ctx, scheduled) {
			return
		}
		t.mutex.Lock()
		t.queue = append(t.queue, measure.Attempt{Sequence: sequence, Scheduled: scheduled, Dispatched: t.run.GetElapsed()})
		if t.senderCount < maxSenderCount {
			t.senderCount++
			t.run.senders.Go(func() { t.drainQueue(ctx) })
		}
		t.mutex.Unlock()
		sequence++
	}
}

func (t *Tenant) drainQueue(ctx context.Context) {
	builder := workload.NewTransactionBuilder(t.Tenant)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.queue) > 0 {
		attempt := t.queue[0]
		t.queue = t.queue[1:]
		t.runAttempt(ctx, builder, attempt, t.commitOnTarget)
	}
	t.senderCount--
}

func (t *Tenant) commitOnTarget(ctx context.Context, statements []workload.Statement) (uint64, error) {
	return t.run.target.Commit(ctx, t.Name, statements)
}

// runAttempt is called with the mutex held, and releases it during the request.
func (t *Tenant) runAttempt(
	ctx context.Context, builder *workload.TransactionBuilder, attempt measure.Attempt, commit CommitFunc,
) {
	t.mutex.Unlock()
	attempt.Txid, attempt.ErrorCode = t.sendTransaction(ctx, builder, attempt, commit)
	attempt.Finished = t.run.GetElapsed()
	t.mutex.Lock()
	t.history.Attempts.SetAttempt(int(attempt.Sequence-t.history.FirstSequence), attempt)
	t.acknowledgedTxid = max(t.acknowledgedTxid, attempt.Txid)
}

func (t *Tenant) sendTransaction(
	ctx context.Context, builder *workload.TransactionBuilder, attempt measure.Attempt, commit CommitFunc,
) (txid uint64, errorCode string) {
	if ctx.Err() != nil || t.run.GetElapsed()-attempt.Scheduled > queueTimeout {
		return 0, measure.CodeNotSent
	}
	txid, err := commit(ctx, builder.Build(attempt.Sequence-t.history.FirstSequence, attempt.Sequence))
	if err == nil {
		return txid, ""
	}
	errorCode = string(failure.CodeOf(err))
	if _, isLogged := t.run.loggedCodes.LoadOrStore(errorCode, true); !isLogged {
		slog.Warn("first failed transaction with this code", "code", errorCode, "tenant", t.Name, "error", err)
	}
	return 0, errorCode
}
