package agent

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/server/agent/spool"
)

// clockCorrection says that the entries through End, which precede Time, may have been timed by a wrong clock.
// Their true times differ by MinError, which is not positive, to MaxError, which is not negative.
type clockCorrection struct {
	End      spool.Position `json:"end"`
	Time     chain.Time     `json:"time"`
	MinError time.Duration  `json:"min_error_nanoseconds"`
	MaxError time.Duration  `json:"max_error_nanoseconds"`
}

// widenInterval returns the times between which the commit of entry was made.
func (c clockCorrection) widenInterval(entry spool.Entry) (notBefore, notAfter chain.Time) {
	notBefore, notAfter = entry.NotBefore, entry.NotAfter
	// A later entry can have the position of one that a crash has lost.
	if !c.End.IsBefore(entry.End) && notAfter.Add(c.MinError) <= c.Time.Add(sourceapi.MaxTimeInterval) {
		notBefore, notAfter = max(notBefore.Add(c.MinError), 0), min(notAfter.Add(c.MaxError), c.Time)
	}
	return min(notBefore, notAfter), notAfter
}

// storeClockCorrection applies what replies have changed since its last call to the entries that the spool has now.
func (f *follower) storeClockCorrection() error {
	f.correctionMutex.Lock()
	defer f.correctionMutex.Unlock()
	correction := f.agent.clock.GetCorrection()
	step := correction - f.storedCorrection
	var opened *spool.Spool
	f.updateStatus(func() { opened = f.spool })
	if step.Abs() <= sourceapi.MaxClockError || opened == nil {
		return nil
	}
	if !opened.IsPublished() {
		end, start := opened.GetEnd(), opened.FindSegment(0)
		if err := f.updateBinding(func(next *binding) {
			earlier := next.Correction
			if earlier.End.IsBefore(start) {
				earlier = clockCorrection{}
			}
			next.Correction = clockCorrection{end, f.agent.clock.Convert(time.Now()), min(earlier.MinError+step, 0), max(earlier.MaxError+step, 0)}
		}); err != nil {
			return err
		}
	}
	f.storedCorrection = correction
	return nil
}
