package tenant

import (
	"cmp"
	"context"
	"time"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const maxOwnerAttempts = 4

// ForkSource identifies the tenant that is forked.
type ForkSource struct {
	Name string
	ID   chain.TenantID
	// Owner, if not empty, is the node to try first, which saves two reads of the store.
	Owner string
}

type resolveRequest struct {
	Tenant chain.TenantID
	Point  chain.Point
}

// resolveResponse carries the owner's metadata, which saves the fork from reading it.
type resolveResponse struct {
	Position chain.Position
	Parent   manifest.Parent
	Manifest *manifest.Manifest
	Tail     stream.Tail
}

type pinRequest struct {
	Tenant, Fork chain.TenantID
	Position     chain.Position
}

// Fork makes a tenant on this node from a point of original, which any node may own.
func (m *Manager) Fork(ctx context.Context, original ForkSource, name NameRequest, point chain.Point) (*Tenant, chain.Position, error) {
	resolved, err := callOwner(ctx, m, original, resolveMethod, resolveRequest{original.ID, point})
	if err != nil {
		return nil, chain.Position{}, err
	}
	pin := func(ctx context.Context, fork chain.TenantID) error {
		return m.pinParent(ctx, fork, resolved.Parent, original.Owner)
	}
	fork, err := m.createTenant(ctx, name, pin, func(ctx context.Context, request *backup.CreateRequest) error {
		request.Reason, request.Parent, request.SourceRetention = manifest.ReasonFork, &resolved.Parent, resolved.Manifest.Retention
		request.PageSize, request.Owner.Start = resolved.Manifest.PageSize, resolved.Position
		reader := restore.NewReader(m.Store, resolved.Manifest, &resolved.Tail)
		reader.AddPositions(resolved.Position)
		return m.installFromBackup(ctx, request.Tenant, reader, resolved.Position)
	})
	if failure.IsDamage(err) {
		// If this call fails, the scheduled audit still finds the damage.
		_, _ = callOwner(ctx, m, original, reportDamageMethod, original.ID)
	}
	return fork, resolved.Position, err
}

// pinParent pins the point of fork in its source. owner is ForkSource.Owner.
func (m *Manager) pinParent(ctx context.Context, fork chain.TenantID, parent manifest.Parent, owner string) error {
	request := pinRequest{parent.Tenant, fork, chain.Position{Txid: parent.Txid, Checksum: parent.Checksum}}
	_, err := callOwner(ctx, m, ForkSource{parent.TenantName, parent.Tenant, owner}, pinMethod, request)
	return err
}

// pinInterruptedFork repeats the pin of a fork that has a manifest and no name yet.
func (t *Tenant) pinInterruptedFork(ctx context.Context) error {
	current := t.getBackup().Manifest()
	if current.IsDeleted() || !current.DependsOnSource() || t.log.Head().Txid > current.OldestBase().Txid {
		return nil
	}
	if bound, err := catalog.ResolveName(ctx, t.manager.Store, t.name); bound == t.id || failure.IsDamage(err) {
		return nil
	} else if err != nil && failure.CodeOf(err) != failure.TenantNotFound {
		return err
	}
	return t.deleteIfPinRefused(t.manager.pinParent(ctx, t.id, *current.Generations[0].Parent, ""))
}

// deleteIfPinRefused deletes an unnamed fork if pinErr is final. After any other error, recovery may still finish the fork.
func (t *Tenant) deleteIfPinRefused(pinErr error) error {
	switch failure.CodeOf(pinErr) {
	case "":
		return nil
	case failure.PointExpired, failure.TenantNotFound, failure.Conflict:
		return cmp.Or(t.commitChange(t.markDeleted), pinErr)
	default:
		return failure.Errorf(failure.OutcomeUnknown, "fork %q is completed once its source is pinned: %w", t.name, pinErr)
	}
}

func callOwner[Request, Response any](
	ctx context.Context, m *Manager, original ForkSource, method peer.Method[Request, Response], request Request,
) (response Response, err error) {
	for attempt := 0; attempt < maxOwnerAttempts && contextutil.Sleep(ctx, time.Duration(attempt)*50*time.Millisecond); attempt++ {
		location := cluster.Location{Tenant: original.ID}
		location.Node = original.Owner
		if attempt > 0 || original.Owner == "" {
			if location, err = m.Router.Locate(ctx, original.Name, attempt > 0); err != nil {
				return response, err
			}
		}
		if location.Tenant != original.ID {
			err = failure.Errorf(failure.Conflict, "the name %q now refers to tenant %s, expected %s", original.Name, location.Tenant, original.ID)
			continue
		}
		response, err = cluster.Call(ctx, m.Membership, location.Node, method, request)
		if code := failure.CodeOf(err); code != failure.NotOwner && code != failure.Unavailable {
			return response, err
		}
		err = failure.Errorf(failure.Unavailable, "the owner of tenant %q did not answer: %w", original.Name, err)
	}
	return response, cmp.Or(err, ctx.Err())
}

func (m *Manager) resolveForFork(ctx context.Context, request resolveRequest) (response resolveResponse, err error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err != nil {
		return response, err
	}
	if response.Position, err = tenant.ResolvePoint(ctx, request.Point); err != nil {
		return response, err
	}
	response.Parent, err = tenant.getBackup().FindParent(ctx, response.Position)
	// The tail is read first: a compaction in between then leaves an overlap and not a gap.
	response.Tail = m.Stream.Tail(tenant.id)
	response.Manifest = tenant.getBackup().Manifest()
	return response, err
}

func (m *Manager) pinForFork(ctx context.Context, request pinRequest) (manifest.Parent, error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err != nil {
		return manifest.Parent{}, err
	}
	return tenant.getBackup().Pin(ctx, request.Fork, request.Position)
}

func (m *Manager) reportDamage(ctx context.Context, id chain.TenantID) (struct{}, error) {
	tenant, err := m.Load(ctx, id)
	if err == nil {
		tenant.getBackup().ReportRestoreDamage()
	}
	return struct{}{}, err
}
