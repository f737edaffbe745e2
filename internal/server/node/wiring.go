package node

import (
	"bilberry.dev/bilberry/internal/control/faults"
	"bilberry.dev/bilberry/internal/control/storeguard"
	"bilberry.dev/bilberry/internal/control/storeloss"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func (n *node) newRecordWatch(store objectstore.Store) *storeguard.Watch {
	return storeguard.NewWatch(storeguard.Options{
		Store: store, StoreURL: n.config.StoreURL, Binding: n.binding, Location: n.location,
		FoundingDelay: n.config.FoundingDelay, Clock: n.clock.Now,
		Encryption:      clusterrecord.Encryption{Algorithm: n.config.StoreEncryption, KMSKeyID: n.config.StoreKMSKeyID},
		GetFleet:        func() storeguard.Fleet { return n.membership },
		ReportStoreLoss: func() { n.router.ReportStoreLoss() },
	})
}

func (n *node) newFaultMonitor() *faults.Monitor {
	return faults.NewMonitor(faults.Options{
		Config: &n.config, FS: n.files, Peers: n.detector, Failover: n.failover, IsStoreHealthy: n.store.IsHealthy,
		GetTenants: func() faults.Tenants {
			if current := n.current.Load(); current != nil {
				return current.Tenants
			}
			return nil
		},
	})
}

func (n *node) newRebuilder() *storeloss.Rebuilder {
	return &storeloss.Rebuilder{
		Store: n.store, Clock: n.clock.Now, Membership: n.membership, Router: n.router,
		Logs: n.replication, Packs: n.packs, Versions: n.binding, RetryStep: n.retryStartupStep,
		IsPurged: n.knownPurges.Contains,
		IsAcquiringAny: func(tenants tenant.ManifestVersions) bool {
			manager := n.lastTenants.Load()
			return manager != nil && manager.IsAcquiringAny(tenants)
		},
	}
}
