package node

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/release"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/fork"
	"bilberry.dev/bilberry/internal/control/ownercall"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// newSegmentCheck returns the check that precedes the deletion of packs. It reports a damaged segment to
// the tenant's owner, whose repair replaces or marks it. backups, if not nil, saves the reads of its manifests.
func (n *node) newSegmentCheck(backups *backup.Service) stream.SegmentCheckFunc {
	reporter := &fork.Service{Owners: ownercall.Client{Store: n.store, Membership: n.membership}}
	return func(ctx context.Context, id chain.TenantID, firstTxid, lastTxid chain.Txid) error {
		var current *manifest.Manifest
		if backups != nil {
			current = backups.FindManifest(id)
		}
		if current == nil {
			stored, err := catalog.ReadManifest(ctx, n.store, id)
			if failure.IsDamage(err) || errors.Is(err, chain.ErrUnsupportedVersion) {
				return nil // No repair can run, and the packs of the other tenants must not wait for an operator.
			} else if err != nil {
				return err
			}
			current = stored.Manifest
		}
		err := release.CheckCompactedSegments(ctx, n.store, current, firstTxid, lastTxid)
		if failure.IsDamage(err) {
			return errors.Join(err, reporter.SendDamageReport(ctx, id, []string{failure.From(err).Key}))
		}
		return err
	}
}
