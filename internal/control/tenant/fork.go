package tenant

import (
	"context"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
)

const (
	maxOwnerAttempts   = 4
	ownerRetryInterval = 100 * time.Millisecond
)

// ForkSource identifies the tenant that is forked.
type ForkSource struct {
	Name string
	ID   chain.TenantID
	// Owner, if not empty, is the node to try first, which saves two reads of the store.
	Owner string
	// SharesLimits makes the fork use the source's share of a node's resources.
	SharesLimits bool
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
	Share    resource.Owner
}

type pinRequest struct {
	Tenant, Fork chain.TenantID
	Position     chain.Position
}

// Fork makes a tenant on this node from a point of original, which any node may own.
func (m *Manager) Fork(
	ctx context.Context, original ForkSource, name NameRequest, point chain.Point,
) (*Tenant, chain.Position, error) {
	shared := m.host
	resolved, err := callOwner(ctx, shared, original, resolveMethod, resolveRequest{original.ID, point})
	if err != nil {
		return nil, chain.Position{}, err
	}
	share := creationShare
	if original.SharesLimits {
		share = resolved.Share
	}
	file := shared.newTemporaryFile(share, resource.Normal)
	defer file.remove()
	task := &creation{name: name}
	task.pin = func(ctx context.Context, fork chain.TenantID) error {
		return pinParent(ctx, shared, fork, resolved.Parent, original.Owner)
	}
	task.install = func(ctx context.Context, local *localCopy, request *backup.CreateRequest) error {
		request.Reason, request.Parent, request.SourceRetention = manifest.ReasonFork, &resolved.Parent,
			resolved.Manifest.Retention
		request.PageSize, request.Owner.Start = resolved.Manifest.PageSize, resolved.Position
		reader := restore.NewReader(shared.Store, resolved.Manifest, &resolved.Tail)
		reader.AddPositions(resolved.Position)
		if _, err := file.restorePosition(ctx, reader, resolved.Position); err != nil {
			return err
		}
		if original.SharesLimits {
			if err := local.WriteShare(share); err != nil {
				return err
			}
		}
		return local.InstallPosition(ctx, file.path, resolved.Position)
	}
	fork, err := task.createTenant(ctx, shared)
	if failure.IsDamage(err) {
		// If this call fails, the scheduled audit still finds the damage.
		_, _ = callOwner(ctx, shared, original, reportDamageMethod, original.ID)
	}
	return fork, resolved.Position, err
}

// pinParent pins the point of fork in its source. owner is ForkSource.Owner.
func pinParent(ctx context.Context, shared *host, fork chain.TenantID, parent manifest.Parent, owner string) error {
	request := pinRequest{parent.Tenant, fork, chain.Position{Txid: parent.Txid, Checksum: parent.Checksum}}
	_, err := callOwner(ctx, shared, ForkSource{Name: parent.TenantName, ID: parent.Tenant, Owner: owner}, pinMethod, request)
	return err
}

// renewPin pins the source of a loaded fork, because an earlier release finishes an interrupted fork without
// its pin. Such a fork may have been served, so it neither waits for the pin nor is deleted without one.
func renewPin(ctx context.Context, fork *Tenant) {
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		current := fork.getBackup().Manifest()
		if !current.DependsOnSource() {
			return struct{}{}, nil
		}
		err := pinParent(ctx, fork.host, fork.id, *current.Generations[0].Parent, "")
		if result, _ := classifyPin(err, fork.name); result.Kind == lifecycle.SourceLost {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxElapsedTime(0))
	if err != nil && ctx.Err() == nil {
		slog.Warn("the pin of a fork without a snapshot cannot be confirmed", "tenant", fork.name, "error", err)
	}
}

// classifyPin reports the result of pinParent as an event. After an error that is
// not final, recovery may still finish the fork.
func classifyPin(err error, forkName string) (lifecycle.Event, error) {
	switch failure.CodeOf(err) {
	case "":
		return classifyError(nil)
	case failure.PointExpired, failure.TenantNotFound, failure.Conflict:
		return lifecycle.Event{Kind: lifecycle.SourceLost}, err
	default:
		return classifyError(failure.Errorf(failure.OutcomeUnknown, "fork %q is completed once its source is pinned: %w",
			forkName, err))
	}
}

// callOwner calls the owner of original, and looks it up again while another node or none answers.
func callOwner[Request, Response any](
	ctx context.Context, shared *host, original ForkSource, method peer.Method[Request, Response], request Request,
) (Response, error) {
	isRetry := false
	return backoff.Retry(ctx, func() (response Response, err error) {
		defer func() { isRetry = true }()
		location := cluster.Location{Tenant: original.ID}
		if location.Node = original.Owner; isRetry || original.Owner == "" {
			if location, err = shared.Router.Locate(ctx, original.Name, isRetry); err != nil {
				return response, backoff.Permanent(err)
			}
		}
		if location.Tenant != original.ID {
			return response, failure.Errorf(failure.Conflict, "the name %q now refers to tenant %s, expected %s",
				original.Name, location.Tenant, original.ID)
		}
		response, err = cluster.Call(ctx, shared.Membership, location.Node, method, request)
		if code := failure.CodeOf(err); code != failure.NotOwner && code != failure.Unavailable {
			return response, backoff.Permanent(err)
		}
		return response, failure.Errorf(failure.Unavailable, "the owner of tenant %q did not answer: %w", original.Name, err)
	}, backoff.WithBackOff(backoff.NewConstantBackOff(ownerRetryInterval)), backoff.WithMaxTries(maxOwnerAttempts),
		backoff.WithMaxElapsedTime(0))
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
	response.Tail = m.host.Stream.Tail(tenant.id)
	response.Manifest, response.Share = tenant.getBackup().Manifest(), tenant.share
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
