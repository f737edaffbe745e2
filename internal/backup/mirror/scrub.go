package mirror

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	// DefaultScrubInterval is the default of Options.ScrubInterval.
	DefaultScrubInterval = 7 * 24 * time.Hour
	// scrubConcurrency leaves three quarters of the copier's slots to new data.
	scrubConcurrency = copyConcurrency / objectConcurrency / 4
	// rescrubDivisor shortens the interval of a tenant with damage, so that a repair of the source ends the alert.
	rescrubDivisor       = 24
	maxScrubPollInterval = time.Minute
)

// findScrubDueTime gives each tenant a fixed offset in the interval, so that a first copy of all causes no later burst.
func (m *Mirror) findScrubDueTime(id chain.TenantID, last manifest.MirrorScrub) time.Time {
	interval := uint64(m.options.ScrubInterval)
	if last.DamagedObjectCount > 0 {
		interval /= rescrubDivisor
	}
	offset := binary.BigEndian.Uint64(id[8:]) % interval
	return last.StartedAt.AsTime().Add(time.Duration(interval - (uint64(last.StartedAt)+offset)%interval))
}

// followScrubs runs until ctx ends. The mirrored manifests hold the schedule, so a restart skips and repeats no tenant.
func (m *Mirror) followScrubs(ctx context.Context) {
	for contextutil.Sleep(ctx, min(m.options.ScrubInterval/rescrubDivisor, maxScrubPollInterval)) {
		_ = parallel.ForEach(
			ctx,
			m.listDueScrubs(),
			scrubConcurrency,
			func(ctx context.Context, id chain.TenantID) error {
				if err := m.scrubTenant(ctx, id); err != nil && ctx.Err() == nil {
					slog.Warn("the mirror cannot scrub a tenant, and tries again", "tenant_id", id, "error", err)
				}
				return nil
			},
		)
	}
}

func (m *Mirror) listDueScrubs() (ids []chain.TenantID) {
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, status := range m.statuses {
		if status.scrub != nil && m.options.Shard.hasTenant(id) && m.findScrubDueTime(id, *status.scrub).Before(now) {
			ids = append(ids, id)
		}
	}
	return ids
}

// scrubTenant reads every object of the mirrored tenant, and replaces the damaged ones from the source.
func (m *Mirror) scrubTenant(ctx context.Context, id chain.TenantID) error {
	result := manifest.MirrorScrub{StartedAt: chain.TimeOf(time.Now())}
	attempt := &tenantSync{Mirror: m, id: id}
	if err := attempt.readStored(ctx); err != nil {
		return err
	}
	if attempt.stored.hasState() {
		found, err := (&objectChecker{copier: m.copier}).checkTenant(ctx, attempt.stored.Manifest)
		if err != nil {
			return err
		}
		result.DamagedObjectCount = m.reportDamage(attempt.stored.Manifest, found)
		if err := attempt.recordScrub(ctx, result); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The next attempt writes a manifest or name again that the target has lost.
	m.noteChange(id, time.Now()).scrub = &result
	return nil
}

// reportDamage does not count what the source had lost before it was copied, since its own alerts cover that.
func (m *Mirror) reportDamage(scrubbed *manifest.Manifest, found []damagedObject) (unrepairedCount int) {
	for _, object := range found {
		logger := slog.With(
			"tenant",
			scrubbed.Name,
			"tenant_id",
			scrubbed.Tenant,
			"key",
			m.target.BucketKey(object.Key),
		)
		if object.isReplaced {
			m.repairedCount.Add(1)
			logger.Warn("the scrub has replaced a damaged object of the mirror", "code", object.code)
		} else if !object.isMarked {
			unrepairedCount++
			logger.Error("neither store has an intact copy of an object", "code", object.code)
		}
	}
	return unrepairedCount
}

func (s *tenantSync) recordScrub(ctx context.Context, result manifest.MirrorScrub) (err error) {
	for range maxAttemptCount {
		if err = s.readStored(ctx); err != nil || !s.stored.hasState() || s.stored.Mirror == nil {
			return err
		}
		next := s.stored.Clone()
		next.Mirror.Scrub = result
		if err = s.swapManifest(ctx, next); !errors.Is(err, register.ErrConflict) {
			break
		}
	}
	return err
}
