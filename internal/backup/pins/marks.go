package pins

import (
	"context"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Marks adds, removes and expires the marks of one tenant.
type Marks struct {
	Registry *Registry

	// timers maps the name of each mark that expires to its *retention.Timer.
	timers sync.Map
}

// AddMark commits manifest.Manifest.AddMark. The position of mark must be published.
func (s *Marks) AddMark(ctx context.Context, mark manifest.Mark) (pin manifest.Pin, err error) {
	mark.CreatedAt = s.Registry.Tenant.Clock.Now()
	err = s.Registry.Committer.Update(ctx, func(m *manifest.Manifest) (err error) {
		pin, err = m.AddMark(mark)
		return err
	})
	return pin, err
}

// RemoveMarks removes the marks for which isRemoved is true, and releases the objects that only they need.
func (s *Marks) RemoveMarks(ctx context.Context, isRemoved func(manifest.Pin) bool) error {
	previous := s.Registry.Committer.Manifest()
	err := s.Registry.removePins(ctx, func(m *manifest.Manifest) {
		m.Pins = slices.DeleteFunc(m.Pins, func(pin manifest.Pin) bool { return pin.IsMark() && isRemoved(pin) })
	})
	for _, pin := range previous.ListMarks() {
		if isRemoved(pin) {
			s.timers.Delete(pin.Mark.Name)
		}
	}
	return err
}

func (s *Marks) getTimer(pin manifest.Pin) *retention.Timer {
	timer, _ := s.timers.LoadOrStore(pin.Mark.Name, new(retention.Timer))
	return timer.(*retention.Timer)
}

// FindExpiryTime is the due time of ExpireMarks.
func (s *Marks) FindExpiryTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	tenant, dueTime := s.Registry.Tenant, scheduler.Never
	for _, pin := range m.Pins {
		if pin.Mark.Lifetime != 0 {
			remainder := s.getTimer(pin).MeasureRemainder(tenant.FindCutoff, pin.CreatedAt, pin.Mark.Lifetime)
			dueTime = min(dueTime, scheduler.ScheduleAfter(tenant.Clock, remainder))
		}
	}
	return max(dueTime, lastRun.Add(scheduler.MinPeriod))
}

// ExpireMarks removes the marks whose lifetime has certainly ended. One that is extended meanwhile stays.
func (s *Marks) ExpireMarks(ctx context.Context) error {
	tenant, committer := s.Registry.Tenant, s.Registry.Committer
	var expired []manifest.Pin
	for _, pin := range committer.Manifest().Pins {
		lifetime := pin.Mark.Lifetime
		if lifetime == 0 || s.getTimer(pin).MeasureRemainder(tenant.FindCutoff, pin.CreatedAt, lifetime) > 0 {
			continue
		}
		hasEnded, err := s.getTimer(pin).ConfirmElapsed(ctx, committer.ReadUncertainTimes, tenant.FindCutoff, pin.CreatedAt, lifetime)
		if err != nil {
			return err
		}
		if hasEnded {
			expired = append(expired, pin)
		}
	}
	if len(expired) == 0 {
		return nil
	}
	return s.RemoveMarks(ctx, func(pin manifest.Pin) bool { return slices.Contains(expired, pin) })
}
