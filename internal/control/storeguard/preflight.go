package storeguard

import (
	"cmp"
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// CheckDataDirectory returns the error with which a starting node would refuse store, or the data
// directory of another node. It does not change or lock the directory, so the node may be running.
func CheckDataDirectory(ctx context.Context, settings config.Config, store objectstore.Store) error {
	binding, err := datadir.LoadBinding(vfs.OS, settings)
	if err != nil {
		return err
	}
	if boundID := binding.GetState().NodeID; boundID != "" && boundID != settings.NodeID {
		return fmt.Errorf("data_dir %s belongs to node %q, expected %q", settings.DataDir, boundID, settings.NodeID)
	}
	self := cluster.Record{Address: peer.Address{Node: settings.NodeID}}
	stored, err := cluster.NewMembership(store, nil, self).ReadOwnRecord(ctx)
	if err != nil {
		return err
	}
	applicant, err := newApplicant(binding, settings.StoreURL, stored)
	if err != nil {
		return err
	}
	observed, err := clusterrecord.Observe(ctx, store)
	if err != nil {
		return err
	}
	return cmp.Or(applicant.checkRecord(observed), binding.CheckStore(ctx, store, stored))
}
