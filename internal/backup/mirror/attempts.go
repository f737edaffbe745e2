package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/attempt"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// maxClockSkew is how far a node's clock may be behind this process's, when the time of a change selects a listing.
const maxClockSkew = time.Minute

// attemptCopier gives the target the record of each call with an attempt id before the effect
// of that call, so that a recovered cluster does not run a repetition. Its fields need lock.
type attemptCopier struct {
	lock *semaphore.Weighted
	// isCopied has the keys in the target. It is nil before the first copy.
	isCopied map[string]bool
	// listedAt is the start of the last listing whose records are all copied, or the end of one that failed.
	listedAt, sweptAt time.Time
}

// copyAttempts returns once the target has the records that the source listed after changedAt. Concurrent calls share a listing.
func (m *Mirror) copyAttempts(ctx context.Context, changedAt time.Time) (err error) {
	c := &m.attempts
	if now := time.Now(); changedAt.After(now) {
		changedAt = now
	}
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lock.Release(1)
	if c.listedAt.After(changedAt) {
		return nil
	}
	if c.isCopied == nil {
		if c.isCopied, err = listAttemptKeys(ctx, m.target); err != nil {
			return fmt.Errorf("target: %w", err)
		}
	}
	startTime := time.Now()
	listed, err := listAttemptKeys(ctx, m.source)
	if err != nil {
		// A source whose listings fail may soon be lost, and with it each commit that has waited for them.
		slog.Warn("the mirror copies commits without the source's latest attempt records", "error", err)
		c.listedAt = time.Now()
		return ctx.Err()
	}
	var added []string
	for key := range listed {
		if !c.isCopied[key] {
			added = append(added, key)
		}
	}
	if err := parallel.ForEach(ctx, added, tenantConcurrency, m.copyAttempt); err != nil {
		return err
	}
	hasRemoved := len(c.isCopied)+len(added) > len(listed)
	if c.isCopied, c.listedAt = listed, startTime; !hasRemoved || startTime.Sub(c.sweptAt) < sweepInterval {
		return nil
	}
	c.sweptAt = startTime
	findCutoff := func(period time.Duration) chain.Time { return chain.TimeOf(startTime.Add(-period)) }
	return (&garbage.AgeSweeper{Store: m.target, FindCutoff: findCutoff}).SweepKinds(ctx)
}

func listAttemptKeys(ctx context.Context, store objectstore.Store) (map[string]bool, error) {
	keys := map[string]bool{}
	for object, err := range store.List(ctx, layout.Attempt.FormatKey(), "") {
		if err != nil {
			return nil, fmt.Errorf("list the attempt records: %w", err)
		}
		keys[object.Key] = true
	}
	return keys, nil
}

// copyAttempt copies a corrupt record as it is, and an unreadable one as an empty object. Either still refuses a repetition.
func (m *Mirror) copyAttempt(ctx context.Context, key string) error {
	object, err := objectstore.GetValidated(ctx, m.source, key, func(data []byte) error {
		_, err := attempt.DecodeRecord(data)
		return err
	})
	switch {
	case failure.CodeOf(err) == failure.ObjectMissing:
		return nil
	case err != nil && !failure.IsDamage(err) && !errors.Is(err, objectstore.ErrUnreadable):
		return fmt.Errorf("source: %w", err)
	}
	return m.copier.putObject(ctx, key, object.Data, "")
}
