package fault

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/checker/driver"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const (
	// damageOffset is short, because the selected pack is soon compacted.
	damageOffset = 500 * time.Millisecond
	// maxInterruptionDelay is about the time that a repair takes.
	maxInterruptionDelay = 300 * time.Millisecond
	// maxDamageAttempts allows for objects that are collected between their selection and the damage.
	maxDamageAttempts = 30
)

// drawOverlappingDamageRound returns a round whose first fault is damage. A process, a network, a store
// and a full-disk fault are active at that instant, and a further fault then affects the tenant's owner.
func (s *schedule) drawOverlappingDamageRound() round {
	damage := s.drawFault(nameDamage)
	damage.offset, damage.requestsVerification = damageOffset, s.random.IntN(2) == 0
	processNames := []string{nameKill, nameRestart, namePause}
	networkNames := []string{nameIsolate, nameInbound, nameOutbound, nameSplit, nameLink, nameStoreLink}
	drawName := func(names []string) string { return names[s.random.IntN(len(names))] }
	faults := []fault{damage}
	for _, name := range []string{drawName(processNames), drawName(networkNames), nameStoreRule, nameFullDisk} {
		active := s.drawFault(name)
		// A torn upload could destroy the record's other copy.
		for driver.IsRecordKind(damage.objectKind) && active.tearsUploads() {
			active = s.drawFault(name)
		}
		active.offset = s.drawDuration(damageOffset / 2)
		active.duration += 2*damageOffset - active.offset
		// In most rounds the owner must be able to start the repair.
		active.targetsOwner = false
		faults = append(faults, active)
	}
	interruption := s.drawFault(drawName(slices.Concat(processNames, []string{nameKill, nameKillAll, nameIsolate, nameStoreLink, nameFullDisk})))
	interruption.offset, interruption.targetsOwner = damageOffset+s.drawDuration(maxInterruptionDelay), true
	return round{requiresRecovery: true, faults: append(faults, interruption, s.drawFault(nameStoreRefusal))}
}

func (f fault) tearsUploads() bool {
	return f.rule.Fault == emulator.FaultPartial || f.rule.Fault == emulator.FaultFalseSuccess
}

// runQuietDamage damages an object while no fault is active, and returns once it is repaired.
func (i *Injector) runQuietDamage(ctx context.Context, damage fault) error {
	for range maxDamageAttempts {
		target, err := i.driver.SelectTarget(ctx, damage.objectKind)
		if target == nil {
			return err
		}
		if isDamaged, err := i.driver.DamageTarget(ctx, target, i.newDamageFunc(ctx, damage.action), false); err != nil {
			return err
		} else if isDamaged {
			return i.driver.RequireRepair(ctx, target)
		}
	}
	return fmt.Errorf("none of %d selected objects of kind %s exists in the store", maxDamageAttempts, damage.objectKind)
}

// runOverlappingDamage damages an object during the other faults, and returns once they are healed and it is repaired.
func (i *Injector) runOverlappingDamage(ctx context.Context, damage fault, others []fault) error {
	target, err := i.driver.SelectTarget(ctx, damage.objectKind)
	if target == nil && err == nil { // Early in a run, no tenant has an archive.
		target, err = i.driver.SelectTarget(ctx, driver.ObjectSnapshot)
	}
	if target == nil {
		return err
	}
	var group errgroup.Group
	isDamaged := false
	group.Go(func() error { return i.runFaults(ctx, resolveTargets(others, target.OwnerIndex)) })
	group.Go(func() (err error) {
		if contextutil.Sleep(ctx, damage.offset) {
			isDamaged, err = i.driver.DamageTarget(ctx, target, i.newDamageFunc(ctx, damage.action), damage.requestsVerification)
		}
		return err
	})
	if err := group.Wait(); err != nil || !isDamaged {
		return err
	}
	if err := i.requireReadyNodes(ctx); err != nil {
		return err
	}
	if err := i.driver.RequireScheduledHealing(ctx, target); err != nil {
		return err
	}
	return i.driver.RequireRepair(ctx, target)
}

// CheckScheduledRepair damages a snapshot and waits for the service to repair it.
func (i *Injector) CheckScheduledRepair(ctx context.Context) error {
	return i.driver.RequireScheduledRepair(ctx, i.newDamageFunc(ctx, emulator.DamageFlip))
}

func (i *Injector) newDamageFunc(ctx context.Context, action string) driver.DamageFunc {
	return func(key string) (bool, error) {
		event := &history.Event{Kind: history.KindDamage, Start: i.driver.Recorder.ReadClock(), Name: action, Key: key}
		isDamaged, err := i.store.damageObject(ctx, key, action)
		if isDamaged {
			i.driver.Recorder.Record(event)
		}
		return isDamaged, err
	}
}
