package transfer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
)

// outageDelay is how long the manifest write of a detached tenant may take before it checks for a store outage.
const outageDelay = 2 * time.Second

// detachedChange is the manifest write of a handoff or deletion, for which the tenant's requests are paused.
// In a store outage it is withdrawn if it has not been sent. Once sent, it may take effect at any time,
// so this node must never accept another write at the tenant's ownership epoch without knowing its outcome.
type detachedChange struct {
	*Detachment
	change func(*manifest.Manifest) error
	// delegate, if not nil, is called repeatedly while the change is sent and the store fails. It asks another node
	// to apply the change to previous, and returns nil once it is committed, or failure.NotOwner once it never will be.
	delegate func(ctx context.Context, previous *catalog.Verified) error

	previous  atomic.Pointer[catalog.Verified]
	hasFailed atomic.Bool
}

// commit reports Refused if the change has had no effect and never will have one.
func (c *detachedChange) commit() (lifecycle.Event, error) {
	ctx, cancel := context.WithCancel(c.service.Tasks.Context())
	commitCtx, withdrawal := register.WithWithdrawal(ctx)
	var watching sync.WaitGroup
	var isDecided bool
	var decision error
	watching.Go(func() {
		defer cancel()
		isDecided, decision = c.decideWithoutStore(ctx, withdrawal)
	})
	err := action.RetryUntilDefinite(commitCtx, c.attemptChange)
	cancel()
	watching.Wait()
	if isDecided && (decision == nil || failure.CodeOf(err) == failure.OutcomeUnknown) {
		if errors.Is(decision, register.ErrWithdrawn) {
			c.tenant.GetBackup().ForgetUnsentHandoff()
			return lifecycle.Event{Kind: lifecycle.Refused}, failure.Errorf(failure.Unavailable,
				"the store does not answer for the manifest of tenant %q: %w", c.tenant.GetName(), decision)
		}
		err = decision
	}
	return action.ClassifyError(action.MarkPartialEffect(err))
}

func (c *detachedChange) attemptChange(ctx context.Context) error {
	tenantBackup := c.tenant.GetBackup()
	err := tenantBackup.Update(ctx, func(next *manifest.Manifest) error {
		c.previous.Store(tenantBackup.GetStoredManifest())
		return c.change(next)
	})
	c.hasFailed.Store(err != nil)
	return err
}

// decideWithoutStore returns once the outcome of the change is decided, or ctx has ended.
func (c *detachedChange) decideWithoutStore(ctx context.Context, withdrawal *register.Withdrawal) (isDecided bool, _ error) {
	for delay := outageDelay; contextutil.Sleep(ctx, delay); delay = action.RetryInterval {
		if c.service.IsStoreHealthy() && !c.hasFailed.Load() {
			continue
		}
		if withdrawal.TryWithdraw() {
			return true, register.ErrWithdrawn
		}
		if previous := c.previous.Load(); c.delegate != nil && previous != nil {
			if err := c.delegate(ctx, previous); err == nil || failure.CodeOf(err) == failure.NotOwner {
				return true, err
			}
		}
	}
	return false, nil
}
