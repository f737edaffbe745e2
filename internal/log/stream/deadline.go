package stream

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// deadlinePause is for how long packs have no deadline after a refusal. A store that is
// distant, or whose clock is slightly ahead, refuses many, and each refusal costs a round trip.
const deadlinePause = 30 * time.Second

func (p *publisher) mayUseDeadline() bool {
	refusedAt := p.deadlineRefusedAt.Load()
	return p.options.EnforcesDeadlines != nil && p.options.EnforcesDeadlines() &&
		(refusedAt == nil || time.Since(*refusedAt) > deadlinePause)
}

// uploadWithDeadline is uploadUntilConfirmed for a pack with a deadline.
// If that upload fails, it repeats it with the ranges that an answer of the store shows.
func (p *publisher) uploadWithDeadline(ctx context.Context, next *pendingPack) error {
	deadline := next.deadline
	options := objectstore.PutOptions{HedgeAfter: p.options.HedgeAfter, Deadline: deadline.getDeadline}
	err := p.writer.writeSlot(ctx, next.directory.ID, next.encoded, pack.StateOpen, options)
	if errors.Is(err, errSlotTaken) {
		return err
	}
	if errors.Is(err, objectstore.ErrDeadlineRefused) {
		slog.Debug("a pack has missed its deadline", "stream", p.writer.id.String(), "error", err)
		p.deadlineRefusedAt.Store(new(time.Now()))
	}
	if !contextutil.WaitForEvent(ctx, deadline.previous.settled) {
		return ctx.Err()
	}
	if err == nil {
		deadline.verdict.settle(next.directory.ClosedTime)
		return nil
	}
	firstEncoded, firstTimes := next.encoded, next.directory.Times
	recorder, clockKey := p.options.TimeRecorder, p.writer.id.KeyPrefix()+clockKeyName
	recorder.ReadStoreClock(ctx, clockKey, deadline.cutTime)
	if !recorder.IsCheckedSince(deadline.cutTime) {
		// After a partition, the first answers are to requests that have waited in it.
		recorder.ReadStoreClock(ctx, clockKey, time.Now())
	}
	checkedTime, err := p.addCheckedTimes(ctx, next, deadline.cutTime, deadline.previous.checkedTime)
	if err != nil {
		return err
	}
	deadline.verdict.settle(checkedTime)
	next.encoded = next.directory.Encode(slices.Clone(firstEncoded[:next.bodySize]))
	if err := p.uploadUntilConfirmed(ctx, next); !errors.Is(err, errSlotTaken) {
		return err
	}
	// A request of the first upload may have arrived in time.
	_, err = retryForever(ctx, next.directory.Key(p.writer.id), func() (struct{}, error) {
		_, object, err := p.writer.readSlot(ctx, next.directory.ID)
		if err == nil && !bytes.Equal(object.Data, firstEncoded) {
			return struct{}{}, backoff.Permanent(errSlotTaken)
		}
		return struct{}{}, err
	})
	next.encoded, next.directory.Times, next.addedRanges = firstEncoded, firstTimes, nil
	return err
}
