package directory

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/peer"
)

const (
	// maxBatchSize keeps a call under the peer server's limit of 1 MiB.
	maxBatchSize = 1000
	// registrationTimeout bounds WaitUntilRegistered.
	registrationTimeout = time.Second
	maxRetryInterval    = 5 * time.Second
)

const registerMethod peer.Method[[]Entry, struct{}] = "directory_register"

// outbox holds the entries that one process of a replica has not acknowledged. It exists while one goroutine sends them.
type outbox struct {
	target  member
	pending map[chain.TenantID]Entry
	// hasFailed is set if the last call has failed.
	hasFailed bool
}

// Register makes this node the owner of entry. It does not block, and retries until the replicas have the entry.
func (d *Directory) Register(entry Entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastVersion = max(d.lastVersion+1, time.Now().UnixNano())
	entry.Owner, entry.Version = d.node, d.lastVersion
	if d.registrations[entry.Tenant] = entry; entry.State == Expired {
		delete(d.registrations, entry.Tenant)
	}
	d.publishLocked(entry)
}

// RegisterForOwner is Register on behalf of entry.Owner, another node. Every entry of that node itself supersedes it.
func (d *Directory) RegisterForOwner(entry Entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isRegistered := d.registrations[entry.Tenant]; !isRegistered {
		entry.Version = 0
		d.registrations[entry.Tenant] = entry
		d.publishLocked(entry)
	}
}

func (d *Directory) publishLocked(entry Entry) {
	for _, target := range d.view.Load().listTargets(entry) {
		d.enqueueLocked(target, entry)
	}
}

// Release ends the registrations of id by this node. Its entry stays on the replicas until the next owner replaces it.
func (d *Directory) Release(id chain.TenantID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.registrations, id)
}

// ReleaseAll is Release for every tenant of this node.
func (d *Directory) ReleaseAll() { d.ReleaseOwner(d.node) }

// ReleaseOwner is Release for every tenant of node.
func (d *Directory) ReleaseOwner(node string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.registrations, func(_ chain.TenantID, entry Entry) bool { return entry.Owner == node })
}

// WaitUntilRegistered returns true once a quorum of the replicas of the name and of the id of tenant has its last entry.
// It returns false once too many of them have failed, or after registrationTimeout. The calls are then still retried.
func (d *Directory) WaitUntilRegistered(ctx context.Context, tenant chain.TenantID) bool {
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	for {
		d.mutex.Lock()
		entry, found := d.registrations[tenant]
		isRegistered, isPossible := d.checkQuorumsLocked(entry)
		delivery := d.delivery.GetChannel()
		d.mutex.Unlock()
		if !found || isRegistered || !isPossible || !contextutil.WaitForEvent(ctx, delivery) {
			return found && isRegistered
		}
	}
}

func (d *Directory) checkQuorumsLocked(entry Entry) (isRegistered, isPossible bool) {
	isRegistered, isPossible = true, true
	for _, index := range entry.getShards() {
		replicas, pendingCount, failedCount := d.view.Load().getReplicas(index), 0, 0
		for _, replica := range replicas {
			if box := d.outboxes[replica.Node]; box != nil && box.pending[entry.Tenant] == entry {
				if pendingCount++; box.hasFailed {
					failedCount++
				}
			}
		}
		spareCount := max(0, len(replicas)-quorumSize)
		isRegistered = isRegistered && pendingCount <= spareCount
		// Without a quorum, the replicas that still answer are awaited.
		isPossible = isPossible && (failedCount <= spareCount || failedCount < pendingCount)
	}
	return isRegistered, isPossible
}

// registerAgainLocked sends each entry to the replicas that it did not have in previous, which include restarted ones.
func (d *Directory) registerAgainLocked(previous *view) {
	current := d.view.Load()
	for node, box := range d.outboxes {
		if current.members[node].getProcess() != box.target {
			delete(d.outboxes, node)
		}
	}
	for _, entry := range d.registrations {
		formerTargets := previous.listTargets(entry)
		for _, target := range current.listTargets(entry) {
			if !slices.Contains(formerTargets, target) {
				d.enqueueLocked(target, entry)
			}
		}
	}
	d.delivery.NotifyAll()
}

func (d *Directory) enqueueLocked(target member, entry Entry) {
	if target.Node == d.node {
		d.table.storeEntries(entry)
		return
	}
	box := d.outboxes[target.Node]
	if box == nil {
		box = &outbox{target: target, pending: map[chain.TenantID]Entry{}}
		d.outboxes[target.Node] = box
		go d.sendEntries(d.lifetime, box)
	}
	box.pending[entry.Tenant] = entry
}

// sendEntries makes one call at a time, with the entries that have accumulated during the last one.
func (d *Directory) sendEntries(ctx context.Context, box *outbox) {
	delays := backoff.NewExponentialBackOff()
	delays.MaxInterval = maxRetryInterval
	for batch := d.takeBatch(box); len(batch) > 0; batch = d.takeBatch(box) {
		_, err := callReplica(ctx, d, box.target.Address, registerMethod, batch, callTimeout)
		d.finishBatch(box, batch, err)
		if err == nil {
			delays.Reset()
		} else if !contextutil.Sleep(ctx, delays.NextBackOff()) {
			return
		}
	}
}

// takeBatch removes an empty outbox. It returns nothing for one whose process has been replaced or is absent.
func (d *Directory) takeBatch(box *outbox) (batch []Entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.outboxes[box.target.Node] != box {
		return nil
	}
	for _, entry := range box.pending {
		if batch = append(batch, entry); len(batch) == maxBatchSize {
			break
		}
	}
	if len(batch) == 0 {
		delete(d.outboxes, box.target.Node)
	}
	return batch
}

func (d *Directory) finishBatch(box *outbox, batch []Entry, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	box.hasFailed = err != nil
	for _, entry := range batch {
		if err == nil && box.pending[entry.Tenant] == entry {
			delete(box.pending, entry.Tenant)
		}
	}
	d.delivery.NotifyAll()
}
