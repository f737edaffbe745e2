package scrub

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// RestoreSamplePoints restores the latest txid, a random restorable one and moreTxids from the store alone,
// and adds the damage that it meets to findings. It returns Result.WrongTxids.
func (s *Scrubber) RestoreSamplePoints(
	ctx context.Context, findings verify.Findings, moreTxids ...chain.Txid,
) (wrongTxids []chain.Txid, err error) {
	ranges := s.Position.ListRecordedRanges()
	options, err := s.Tenant.BuildRestoreOptions(ctx)
	if err != nil || len(ranges) == 0 {
		return nil, err
	}
	reader, err := restore.Open(ctx, s.Tenant.DataStore, s.Tenant.ID)
	if err != nil {
		s.Tenant.RecordRestore(ctx, adminapi.CheckRestore, ranges[len(ranges)-1].ToTxid, chain.Position{}, err)
		return nil, findings.AddDamage(err)
	}
	sampled := ranges[rand.N(len(ranges))]
	txids := []chain.Txid{ranges[len(ranges)-1].ToTxid, sampled.FromTxid + rand.N(sampled.ToTxid-sampled.FromTxid+1)}
	if scheduler.IsExplicit(ctx) && reader.Manifest().DependsOnSource() {
		// A fork's later txids may no longer need every object of its source.
		txids = append(txids, ranges[0].FromTxid)
	}
	for _, txid := range moreTxids {
		containsTxid := func(listed chain.Range) bool { return listed.FromTxid <= txid && txid <= listed.ToTxid }
		if slices.ContainsFunc(ranges, containsTxid) {
			txids = append(txids, txid)
		}
	}
	slices.Sort(txids)
	var checks []Check
	var mutex sync.Mutex
	for _, txid := range slices.Compact(txids) {
		checks = append(checks, func(ctx context.Context, findings verify.Findings) error {
			result, check, err := verifySample(ctx, reader, txid, options, slices.Contains(moreTxids, txid))
			s.Tenant.RecordRestore(ctx, check, txid, result.Position, err)
			if errors.Is(err, restore.ErrChecksumMismatch) {
				mutex.Lock()
				defer mutex.Unlock()
				wrongTxids = append(wrongTxids, txid)
			}
			if err := findings.AddDamage(err); err != nil && failure.CodeOf(err) != failure.PointExpired {
				return err
			}
			s.addBypassedDamage(result.Damaged, findings)
			return nil
		})
	}
	err = RunChecks(ctx, findings, checks...)
	return wrongTxids, err
}

// addBypassedDamage leaves out what the manifest already marks.
func (s *Scrubber) addBypassedDamage(bypassed []manifest.Damage, findings verify.Findings) {
	m := s.Committer.Manifest()
	for _, damage := range bypassed {
		object := verify.Object{ObjectRef: chain.ObjectRef{Key: damage.Key}, Kind: damage.Kind, Generation: damage.Generation}
		if !verify.IsMarked(m, object) {
			findings[damage.Key] = failure.Errorf(
				damage.Code, "object %s: an exact restore had to bypass it", damage.Key,
			).WithKey(damage.Key)
		}
	}
}

// LocateWrongContent returns the mark for the txids around wrongTxid that restore to another database than the
// recorded one, or nil if wrongTxid restores by now. No checksum of an object locates them, so it bisects.
func (s *Scrubber) LocateWrongContent(ctx context.Context, wrongTxid chain.Txid) (*manifest.Damage, error) {
	options, err := s.Tenant.BuildRestoreOptions(ctx)
	if err != nil {
		return nil, err
	}
	reader := s.Chain.NewReader()
	_, cause := reader.Verify(ctx, chain.AtTxid(wrongTxid), options)
	if !errors.Is(cause, restore.ErrChecksumMismatch) {
		return nil, verify.Findings{}.AddDamage(cause)
	}
	start, err := verify.FindPathStart(ctx, s.Tenant.DataStore, reader.Manifest(), wrongTxid)
	if err != nil {
		return nil, err
	}
	// Every txid below low restores, and high does not.
	low, high, lowTime := start.Base.Txid, wrongTxid, start.Base.Time
	for low < high {
		middle := low + (high-low)/2
		switch result, err := reader.Verify(ctx, chain.AtTxid(middle), options); {
		case err == nil:
			low, lowTime = middle+1, result.Position.Time+1
		case failure.IsDamage(err):
			high = middle
		default:
			return nil, err
		}
	}
	mark := &manifest.Damage{
		Key: failure.From(cause).Key, Code: failure.ObjectCorrupt, Kind: manifest.KindSegment, Generation: start.ID,
		Range: chain.Range{FromTxid: low, FromTime: lowTime, ToTxid: wrongTxid, ToTime: lowTime},
	}
	if low == start.Base.Txid {
		mark.Kind = manifest.KindSnapshot
	}
	return mark, nil
}
