package directory

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
)

// After a cold start the directory is empty, so the absence of an entry shows nothing. Gossip therefore records for
// each node that its tenants have been registered, by itself or from its stream index. Like the entries, that record
// outlasts the node's process and ends with the last process of the cluster.

const (
	// loadTimeout is how long a node that answers has to register its tenants, before they are read from the store.
	loadTimeout      = 3 * time.Second
	loadPollInterval = 50 * time.Millisecond
	// completionTimeout bounds the wait of one caller. The registrations continue for the next one.
	completionTimeout     = 10 * time.Second
	completionConcurrency = 8
)

// FindAfterRegistrations is Find once the tenants of every node have been registered since the cluster's cold start.
// It returns failure.Unavailable while that takes longer than completionTimeout, or fails.
func (d *Directory) FindAfterRegistrations(ctx context.Context, key string) ([]Entry, error) {
	if err := d.waitForRegistrations(ctx); err != nil {
		return nil, err
	}
	result := d.askReplicas(ctx, lookupRequest{Key: key}, quorumSize, lookupTimeout)
	if !result.hasNewReplica || result.hasEstablishedReplica {
		return result.entries, nil
	}
	// An owner may not have heard of any of these replicas yet.
	collected, _ := d.FindAll(ctx, key)
	return sortEntries(append(collected, result.entries...)), nil
}

func (d *Directory) waitForRegistrations(ctx context.Context) error {
	if len(d.listUnregisteredNodes()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	select {
	case <-d.completions.DoChan("", d.completeRegistrations):
		if len(d.listUnregisteredNodes()) == 0 {
			return nil
		}
	case <-ctx.Done():
	}
	return failure.Errorf(failure.Unavailable,
		"the cluster is starting, and has not read the tenant names of %d nodes yet", len(d.listUnregisteredNodes()))
}

func (d *Directory) listUnregisteredNodes() []peer.Address {
	current := d.view.Load()
	if current.members[d.node].Generation == 0 {
		return nil // A node serves no request before Run.
	}
	addresses := append(d.fleet.ListNodes(), current.members[d.node].Address)
	return slices.DeleteFunc(addresses, func(address peer.Address) bool { return current.isRegistered(address.Node) })
}

// completeRegistrations takes the nodes in random order, so that the callers on different nodes share the reads.
func (d *Directory) completeRegistrations() (any, error) {
	d.mutex.Lock()
	ctx := d.lifetime
	d.mutex.Unlock()
	addresses, deadline := d.listUnregisteredNodes(), time.Now().Add(loadTimeout)
	rand.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	var group errgroup.Group
	group.SetLimit(completionConcurrency)
	for _, address := range addresses {
		group.Go(func() error {
			if !d.waitForOwner(ctx, address, deadline) {
				d.fleet.RegisterIndexedTenants(ctx, address.Node)
			}
			return nil
		})
	}
	return nil, group.Wait()
}

// waitForOwner reports whether the tenants of the node at address are registered. It gives up if the node is silent.
func (d *Directory) waitForOwner(ctx context.Context, address peer.Address, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	isRegistered := func() bool { return d.view.Load().isRegistered(address.Node) }
	for !isRegistered() && ctx.Err() == nil {
		if address.Node == d.node {
			d.markSelfIfLoaded()
		} else if !d.exchangeMembersWithin(ctx, address, lookupTimeout) {
			break
		}
		if !isRegistered() {
			contextutil.Sleep(ctx, loadPollInterval)
		}
	}
	return isRegistered()
}

// markSelfIfLoaded does not block.
func (d *Directory) markSelfIfLoaded() {
	if d.view.Load().isRegistered(d.node) {
		return
	}
	if loading, err := d.listLoading(); err == nil && len(loading) == 0 && d.isDelivered(d.node) {
		d.merge([]member{{Address: peer.Address{Node: d.node}, IsRegistered: true}})
	}
}

// MarkRegistered follows RegisterForOwner for every tenant of node. It waits until the replicas have those entries.
func (d *Directory) MarkRegistered(ctx context.Context, node string) {
	for {
		d.mutex.Lock()
		delivery := d.delivery.GetChannel()
		d.mutex.Unlock()
		if d.isDelivered(node) {
			d.merge([]member{{Address: peer.Address{Node: node}, IsRegistered: true}})
			return
		}
		if !contextutil.WaitForEvent(ctx, delivery) {
			return
		}
	}
}

// isDelivered reports whether each replica that answers has the entries that this node has registered for owner.
func (d *Directory) isDelivered(owner string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, box := range d.outboxes {
		for _, entry := range box.pending {
			if entry.Owner == owner && !box.hasFailed {
				return false
			}
		}
	}
	return true
}
