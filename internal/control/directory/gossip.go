package directory

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
)

const (
	// idleGossipInterval is the time between exchanges while the members do not change.
	idleGossipInterval = 10 * time.Second
	// A change starts burstRoundCount rounds of burstFanOut exchanges, burstInterval apart.
	burstRoundCount = 4
	burstFanOut     = 2
	burstInterval   = 250 * time.Millisecond
	// callTimeout bounds a call that waits for no third node.
	callTimeout = 3 * time.Second
)

// gossipMethod merges the caller's members. It returns the receiver's, unless they then have the caller's digest.
const gossipMethod peer.Method[gossipRequest, []member] = "directory_gossip"

type gossipRequest struct {
	Digest  uint64   `json:"digest"`
	Members []member `json:"members"`
}

// Run announces this node, and exchanges members with the others until ctx ends. The node must be registered.
func (d *Directory) Run(ctx context.Context) {
	d.mutex.Lock()
	d.lifetime, d.startedAt = ctx, time.Now()
	d.self.Generation = time.Now().UnixNano()
	d.mergeLocked([]member{d.self})
	d.mutex.Unlock()
	idle, sweep := time.NewTicker(idleGossipInterval), time.NewTicker(sweepInterval)
	defer idle.Stop()
	defer sweep.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-sweep.C:
			d.dropForeignEntries()
		case <-idle.C:
			d.startExchanges(ctx, 1)
		case <-d.viewChange:
			for round := 0; round < burstRoundCount && ctx.Err() == nil; round++ {
				d.startExchanges(ctx, burstFanOut)
				contextutil.Sleep(ctx, burstInterval)
			}
		}
	}
}

// startExchanges chooses count nodes of the fleet at random, and one that gossip has not shown yet, so that groups merge.
func (d *Directory) startExchanges(ctx context.Context, count int) {
	d.markSelfIfLoaded()
	addresses := slices.DeleteFunc(d.fleet.ListNodes(), func(address peer.Address) bool { return address.URL == "" })
	rand.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	members := d.view.Load().members
	unmetIndex := slices.IndexFunc(addresses, func(address peer.Address) bool {
		return members[address.Node].Generation == 0 && !members[address.Node].IsAbsent
	})
	for index, address := range addresses {
		if index < count || index == unmetIndex {
			go d.exchangeMembersWithin(ctx, address, callTimeout)
		}
	}
}

// exchangeMembersWithin makes one small call if both nodes have the same members. It reports whether address answered.
func (d *Directory) exchangeMembersWithin(ctx context.Context, address peer.Address, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	current := d.view.Load()
	received, err := gossipMethod.Call(ctx, d.client, address, gossipRequest{current.digest, []member{current.members[d.node]}})
	if err != nil || len(received) == 0 {
		return err == nil
	}
	d.merge(received)
	current = d.view.Load()
	newer := maps.Clone(current.members)
	for _, remote := range received {
		if remote.combine(newer[remote.Node]) == remote {
			delete(newer, remote.Node)
		}
	}
	if len(newer) > 0 {
		received, _ = gossipMethod.Call(ctx, d.client, address, gossipRequest{current.digest, slices.Collect(maps.Values(newer))})
		d.merge(received)
	}
	return true
}

func (d *Directory) answerGossip(_ context.Context, request gossipRequest) ([]member, error) {
	if !d.isRunning() {
		return nil, failure.Errorf(failure.Unavailable, "node %s has not joined the cluster", d.node)
	}
	d.merge(request.Members)
	d.markSelfIfLoaded()
	if current := d.view.Load(); current.digest != request.Digest {
		return slices.Collect(maps.Values(current.members)), nil
	}
	return nil, nil
}

func (d *Directory) isRunning() bool { return d.view.Load().members[d.node].Generation != 0 }

// MarkAbsent gives the shards of node to others, on every node, until node hears of that.
func (d *Directory) MarkAbsent(node string) {
	if node != d.node {
		known := d.view.Load().members[node] // After a cold start, gossip has not shown a node that stays down.
		known.Node, known.IsAbsent = node, true
		d.merge([]member{known})
	}
}

// IsAbsent reports whether node has been marked absent, and has not announced itself since.
func (d *Directory) IsAbsent(node string) bool { return d.view.Load().members[node].IsAbsent }

// FindAddress returns the address that node has announced, unless it is absent.
func (d *Directory) FindAddress(node string) (_ peer.Address, found bool) {
	known := d.view.Load().members[node]
	return known.Address, known.isPresent()
}

func (d *Directory) merge(received []member) {
	d.mutex.Lock()
	started := d.mergeLocked(received)
	d.mutex.Unlock()
	for _, address := range started {
		d.failedAt.Delete(address.Node)
		d.fleet.ObserveMember(address)
	}
}

// mergeLocked returns the other nodes that have a new generation and are not absent.
func (d *Directory) mergeLocked(received []member) (started []peer.Address) {
	previous, changed := d.view.Load(), map[string]member{}
	for _, remote := range received {
		known := previous.members[remote.Node]
		current := known.combine(remote)
		if current == known {
			continue
		}
		if current.Node == d.node && current.getProcess() != d.self {
			// This node counts as absent, or an earlier process had a later clock.
			d.self.Generation = current.Generation + 1
			current = current.combine(d.self)
		}
		changed[current.Node] = current
		if current.Node != d.node && current.isPresent() && current.Generation != known.Generation {
			started = append(started, current.Address)
		}
	}
	if len(changed) > 0 {
		members := maps.Clone(previous.members)
		maps.Copy(members, changed)
		d.view.Store(newView(members))
		d.registerAgainLocked(previous)
		d.viewChange.Notify()
	}
	return started
}
