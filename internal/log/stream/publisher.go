package stream

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/pack"
)

// A pack that is unconfirmed after stallTimeout, plus stallTimePerByte for its
// size, gets a second series of attempts that each have that timeout.
const (
	stallTimeout     = 2 * time.Second
	stallTimePerByte = 10 * transferTimePerByte
)

// pendingPack is a pack that is cut but not published.
type pendingPack struct {
	kind      packKind
	directory *pack.Pack
	encoded   []byte
	// flushCount is the number of flush requests that its publication serves.
	flushCount uint64
	confirmed  contextutil.Signal
}

// publisher uploads packs concurrently and publishes them in order.
type publisher struct {
	writer  *Writer
	options Options
	group   *errgroup.Group
	// pending has room for maxInFlight packs, so sending never blocks.
	pending chan *pendingPack
}

// submitPack starts the upload of next. The first series of attempts has no
// timeout, so a slow upload finishes; the second replaces requests that an
// outage left unanswered.
func (p *publisher) submitPack(ctx context.Context, next *pendingPack) {
	next.confirmed = contextutil.NewSignal()
	p.pending <- next
	ctx, cancel := context.WithCancel(ctx)
	write := func(ctx context.Context) error {
		return p.writer.writeSlot(ctx, next.directory.ID, next.encoded, pack.StateOpen, p.options.HedgeAfter)
	}
	p.group.Go(func() error {
		defer cancel()
		return p.uploadPack(ctx, next, write)
	})
	p.group.Go(func() error {
		defer cancel()
		timeout := stallTimeout + time.Duration(len(next.encoded))*stallTimePerByte
		if !contextutil.Sleep(ctx, timeout) {
			return nil
		}
		return p.uploadPack(ctx, next, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return write(ctx)
		})
	})
}

// uploadPack repeats write until next is confirmed or ctx ends. Its only error is ErrFenced.
func (p *publisher) uploadPack(ctx context.Context, next *pendingPack, write func(context.Context) error) error {
	key := next.directory.Key(p.writer.id)
	_, err := retryForever(ctx, key, func() (struct{}, error) {
		err := write(ctx)
		if errors.Is(err, errSlotTaken) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	})
	if errors.Is(err, errSlotTaken) {
		return fmt.Errorf("%w: a recovery has taken the slot %s", ErrFenced, key)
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
	w.index.Apply(confirmed.directory)
	w.servedFlushCount = confirmed.flushCount
	w.stats.addPack(confirmed)
	w.recordPack(confirmed)
	w.cutterSignal.Notify()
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
