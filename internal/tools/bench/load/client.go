package load

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

// closedLoopSequenceOffset keeps the sequence numbers of AddClients apart from those of AddTenant on the same tenant.
const closedLoopSequenceOffset = 1 << 60

// CommitFunc runs statements as one transaction and returns its txid.
type CommitFunc func(context.Context, []workload.Statement) (txid uint64, err error)

// AddClients runs a closed loop in the background: until end, each of clients
// starts a transaction of definition as soon as its last one has ended.
func (r *Run) AddClients(ctx context.Context, definition workload.Tenant, end time.Duration, clients []CommitFunc) {
	tenant := r.newTenant(definition, closedLoopSequenceOffset)
	tenant.mutex.Lock()
	defer tenant.mutex.Unlock()
	tenant.senderCount = len(clients)
	nextSequence := tenant.history.FirstSequence
	for _, commit := range clients {
		r.senders.Go(func() {
			builder := workload.NewTransactionBuilder(definition)
			tenant.mutex.Lock()
			defer tenant.mutex.Unlock()
			for now := r.GetElapsed(); now < end && ctx.Err() == nil; now = r.GetElapsed() {
				attempt := measure.Attempt{Sequence: nextSequence, Scheduled: now, Dispatched: now}
				nextSequence++
				tenant.runAttempt(ctx, builder, attempt, commit)
			}
			tenant.senderCount--
		})
	}
}
