package backup

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"

	"bilberry.dev/bilberry/internal/backup/repair"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// CheckDepth is how much of a backup CheckCompacted reads.
type CheckDepth int

const (
	// CheckExistence compares the size of every object.
	CheckExistence CheckDepth = iota + 1
	// CheckSamples restores the latest txid and a random one.
	CheckSamples
	// CheckEveryByte is CheckSamples, and also reads every object.
	CheckEveryByte
)

// GetSchedule returns the periods of verification.
func (s *Service) GetSchedule() repair.Schedule { return s.schedule }

// CheckCompacted returns the damage to the backup of m up to m.Compacted. It needs no ownership, and writes nothing.
func (s *Service) CheckCompacted(ctx context.Context, m *manifest.Manifest, depth CheckDepth) (verify.Findings, error) {
	findings, store := verify.Findings{}, s.resources.DataStore
	tenant := &resources.Tenant{Node: s.resources, ID: m.Tenant, Name: m.Name}
	defer func() {
		if len(findings) > 0 {
			tenant.RecordVerification(ctx, adminapi.CheckObjects, nil, findings.GetFirstError())
		}
	}()
	objects := verify.ListUnmarkedObjects(ctx, store, m)
	if depth == CheckExistence {
		return findings, findings.AuditObjects(ctx, store, m.Tenant, objects)
	}
	if depth == CheckEveryByte {
		if err := findings.ScrubObjects(ctx, store, objects, s.resources.Budget.AcquireCPU); err != nil {
			return findings, err
		}
	}
	if s.options.OnDormantCheck != nil {
		s.options.OnDormantCheck(m)
	}
	reader, last := restore.NewReader(store, m, nil), m.Compacted.Txid
	first := min(max(m.Horizon.Txid, m.OldestBase().Txid), last)
	for _, txid := range slices.Compact([]chain.Txid{last, first + rand.N(last-first+1)}) {
		if _, isLost := m.FindLostRange(txid); isLost {
			continue
		}
		result, err := reader.Verify(ctx, chain.AtTxid(txid), s.buildProofOptions(ctx))
		tenant.RecordRestore(ctx, adminapi.CheckRestore, txid, result.Position, err)
		if err := findings.AddDamage(err); err != nil && failure.CodeOf(err) != failure.PointExpired {
			return findings, err
		}
		for _, bypassed := range result.Damaged {
			findings[bypassed.Key] = failure.Errorf(bypassed.Code, "object %s: an exact restore had to bypass it",
				bypassed.Key).WithKey(bypassed.Key)
		}
	}
	if len(findings) == 0 {
		s.resources.Counters.Verifications.Add(1)
	}
	return findings, nil
}

// CountRecordDamage logs and counts damage to the manifest of a tenant that has no owner to do so.
func (s *Service) CountRecordDamage(tenant chain.TenantID, damage error) {
	slog.Error("verification found a damaged manifest of a dormant tenant", "tenant_id", tenant, "error", damage)
	s.resources.Counters.Repairs.Add(1)
	s.resources.Counters.DamagedObjects.Add(1)
}

// CountFailedJob counts a failure of background work that belongs to no owned tenant.
func (s *Service) CountFailedJob() { s.resources.Counters.FailedJobs.Add(1) }

// MayBecomeDormant reports, without I/O, whether m leaves no work for an owner before the next audits.
func (t *Tenant) MayBecomeDormant(m *manifest.Manifest) bool {
	// Only an owner's monotonic clock ends the retention of a deletion whose recorded time is too late.
	if m.NeedsOwner() || t.resources.IsFutureTime(m.DeletedAt) {
		return false
	}
	age := t.resources.Clock.Now().AsTime().Sub(m.DeletedAt.AsTime())
	return m.Retention.Period-age > 2*t.service.schedule.Audit
}
