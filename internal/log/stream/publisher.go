package stream

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// pendingPack is a pack that is cut but not published.
type pendingPack struct {
	kind      packKind
	directory *pack.Pack
	encoded   []byte
	bodySize  int
	// deadline is nil if a reading of the store's clock has preceded the pack.
	deadline *packDeadline
	// addedRanges has the uncertain ranges that were not published when it was cut.
	addedRanges pack.TenantRanges
	// flushCount and packRequestCount are the numbers of requests that its publication serves.
	flushCount, packRequestCount uint64
	submitTime                   time.Time
	confirmed                    contextutil.Signal
}

// publisher uploads packs concurrently and publishes them in order.
type publisher struct {
	writer  *Writer
	options Options
	group   *errgroup.Group
	// pending has room for maxInFlight packs, so sending never blocks.
	pending chan *pendingPack
	// deadlineRefusedAt is nil until the store has refused a pack with a deadline.
	deadlineRefusedAt atomic.Pointer[time.Time]
}

// submitPack starts the upload of next. The store client replaces unanswered requests, within its retry budget.
func (p *publisher) submitPack(ctx context.Context, next *pendingPack) {
	next.submitTime, next.confirmed = time.Now(), contextutil.NewSignal()
	p.pending <- next
	p.group.Go(func() error { return p.uploadPack(ctx, next) })
}

// uploadUntilConfirmed repeats the write until next is confirmed, its slot is taken or ctx ends.
func (p *publisher) uploadUntilConfirmed(ctx context.Context, next *pendingPack) error {
	_, err := retryForever(ctx, next.directory.Key(p.writer.id), func() (struct{}, error) {
		options := objectstore.PutOptions{HedgeAfter: p.options.HedgeAfter}
		err := p.writer.writeSlot(ctx, next.directory.ID, next.encoded, pack.StateOpen, options)
		if errors.Is(err, errSlotTaken) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	})
	return err
}

// uploadPack returns once next is confirmed or ctx ends. Its only error is ErrFenced.
func (p *publisher) uploadPack(ctx context.Context, next *pendingPack) error {
	upload := p.uploadUntilConfirmed
	if next.deadline != nil {
		upload = p.uploadWithDeadline
	}
	err := upload(ctx, next)
	if errors.Is(err, errSlotTaken) {
		return fmt.Errorf("%w: a recovery has taken the slot %s", ErrFenced, next.directory.Key(p.writer.id))
	}
	if err == nil {
		next.confirmed.Notify()
	}
	return nil
}

func (p *publisher) run(ctx context.Context) error {
	for {
		var next *pendingPack
		select {
		case next = <-p.pending:
		case <-ctx.Done():
			return ctx.Err()
		}
		select {
		case <-next.confirmed:
		case <-ctx.Done():
			return ctx.Err()
		}
		p.writer.publishPack(next)
		if len(next.addedRanges) > 0 {
			p.options.TimeRecorder.MarkStored(next.addedRanges)
			p.writer.forwarderSignal.Notify()
		}
		events := next.directory.Events
		for eventIndex, event := range events {
			if p.options.OnPublished != nil && (eventIndex == 0 || event.Tenant != events[eventIndex-1].Tenant) {
				p.options.OnPublished(event.Tenant)
			}
		}
	}
}

func (w *Writer) publishPack(confirmed *pendingPack) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(confirmed.directory.Events) > 0 {
		w.packStarts = append(w.packStarts, newPackStart(confirmed.directory, w.index.ShippedOffset))
	}
	w.index.Apply(confirmed.directory)
	w.recordPieces(confirmed.directory)
	w.setPendingRanges(w.pendingRanges.Merge(confirmed.addedRanges)) // The pack may repeat ranges that were forwarded since.
	w.confirmedSequence = confirmed.directory.ConfirmedSequence
	w.servedFlushCount, w.packLatency = confirmed.flushCount, time.Since(confirmed.submitTime)
	w.servedPackRequestCount, w.lastPublicationTime = confirmed.packRequestCount, time.Now()
	w.stats.addPack(confirmed)
	w.recordPack(confirmed)
	w.builderSignal.Notify()
	w.changed.NotifyAll()
}

func (s *Stats) addPack(published *pendingPack) {
	s.PackCount++
	for _, event := range published.directory.Events {
		if event.Kind == pack.EventPiece {
			s.TransactionCount += int64(event.Head.Txid-event.FirstTxid) + 1
		}
		if event.Segment != nil {
			s.SegmentCount++
		}
	}
}
