package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// A node notices a loss in the store by its own objects. A deletion may remove every object of a name before those.

const (
	// nameCheckTimeout is how long FindLiveTenant waits for a silent node, unless a loss is known.
	nameCheckTimeout = 250 * time.Millisecond
	// maxUnknownNameCallRate bounds the calls, per second and in a burst, that requests for unknown names cause.
	maxUnknownNameCallRate = 1000
	// indexedNameTimeout bounds a stall of the reads of silent nodes' tenant names.
	indexedNameTimeout = 2 * time.Second
)

// ErrIndexedNamesUnreadable means that FindLiveTenant found no tenant, but could not read every name of a silent node's tenants.
var ErrIndexedNamesUnreadable = errors.New("read the tenant names of the nodes that do not answer")

// nameAnswers is what the nodes have said about a name.
type nameAnswers struct {
	locations []Location
	// silentNodes have neither named a tenant nor denied having one.
	silentNodes []string
}

// FindLiveTenant is FindOwnerDuringRebuild, for a name that is free in the store. If no loss is known, it still asks
// the nodes that answer promptly, consults the cached route, and reads the names of the other nodes' tenants.
func (r *Router) FindLiveTenant(ctx context.Context, name string) (_ Location, found bool, _ error) {
	waitForAnswers := r.startNameCheck(ctx, name)
	if location, found, err := r.findKnownTenant(ctx, name, waitForAnswers); found || err != nil {
		return location, found, err
	}
	silentNodes := waitForAnswers().silentNodes
	ctx, cancel := progress.WithStallTimeout(ctx, indexedNameTimeout)
	defer cancel()
	location, found, err := r.findIndexedTenant(ctx, silentNodes, name)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrIndexedNamesUnreadable, err)
	}
	return location, found, err
}

func (r *Router) startNameCheck(ctx context.Context, name string) (waitForAnswers func() nameAnswers) {
	wait := parallel.Start(func() (nameAnswers, error) { return r.askResponsiveNodes(ctx, name), nil })
	return sync.OnceValue(func() nameAnswers {
		answers, _ := wait()
		return answers
	})
}

func (r *Router) findKnownTenant(ctx context.Context, name string, waitForAnswers func() nameAnswers) (_ Location, found bool, _ error) {
	if location, found, err := r.FindOwnerDuringRebuild(ctx, name); found || err != nil {
		return location, found, err
	}
	answers := waitForAnswers().locations
	candidates := answers
	if route, isCached := r.cache.Peek(name); isCached {
		candidates = append(slices.Clip(answers), route)
	}
	for _, location := range candidates {
		// Neither a route nor a former owner knows of a deletion.
		switch current, err := catalog.ReadManifest(ctx, r.membership.store, location.Tenant); {
		case err == nil && !current.Manifest.IsDeleted(), isLost(err) && slices.Contains(answers, location):
			return location, true, nil
		case err != nil && !isLost(err):
			return Location{}, false, err
		}
	}
	return Location{}, false, nil
}

// findUnknownName is findKnownTenant, or FindOwnerDuringRebuild above maxUnknownNameCallRate.
func (r *Router) findUnknownName(ctx context.Context, name string) (_ Location, found bool, _ error) {
	if r.unknownNameCalls.AllowN(time.Now(), len(r.membership.getActiveRing())) {
		return r.findKnownTenant(ctx, name, r.startNameCheck(ctx, name))
	}
	return r.FindOwnerDuringRebuild(ctx, name)
}

// askResponsiveNodes returns the answers that arrive within nameCheckTimeout. It skips the nodes that are known to be silent.
func (r *Router) askResponsiveNodes(ctx context.Context, name string) (answers nameAnswers) {
	m := r.membership
	go m.loadRing(ctx, listingLifetime)
	ctx, cancel := context.WithTimeout(ctx, nameCheckTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, node := range m.getActiveRing() {
		group.Go(func() error {
			location, err := m.askResponsiveNode(ctx, node, name)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				answers.locations = append(answers.locations, location)
			} else if failure.CodeOf(err) != failure.NotOwner {
				answers.silentNodes = append(answers.silentNodes, node)
			}
			return nil
		})
	}
	_ = group.Wait()
	return answers
}

func (m *Membership) askResponsiveNode(ctx context.Context, node, name string) (Location, error) {
	if record, err := m.GetRecord(ctx, node); err == nil && m.getUnansweredDuration(node) < watchProbeTimeout {
		if tenant, err := LocateMethod.Call(ctx, m.client, record.Address, name); err == nil || ctx.Err() == nil {
			return Location{tenant, record.Address}, err
		}
	}
	if time.Since(m.getMember(node).probedAt) > watchProbeTimeout {
		m.startSharedProbe(node) // It tells the next call whether to ask the node, and where.
	}
	return Location{}, failure.Errorf(failure.Unavailable, "node %s does not answer", node)
}
