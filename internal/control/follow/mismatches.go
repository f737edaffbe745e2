package follow

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/patch"
)

// Whether a relative patch has the expected result depends on bytes that its sender may not read, so each wrong result
// excludes one guess. An agent causes one only after its owner has lost staged pages, and a new owner has a new limit.
const (
	maxMismatchCount = 8
	mismatchInterval = time.Hour
)

func newMismatchLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(mismatchInterval), maxMismatchCount)
}

func hasRelativePatch(patches []chain.PagePatch) bool {
	return slices.ContainsFunc(patches, func(pagePatch chain.PagePatch) bool { return !patch.IgnoresPrevious(pagePatch.Data) })
}

// limitMismatches calls apply, unless isRelative is set and too many such calls have had a wrong result. It needs writerLock.
func (f *Feed) limitMismatches(isRelative bool, apply func() error) error {
	now := f.service.options.Clock.Now().AsTime()
	if isRelative && f.mismatches.TokensAt(now) < 1 {
		return failure.Errorf(failure.RateLimited, "%d patches of tenant %q have had a wrong result, so it takes no further one for up to %s",
			maxMismatchCount, f.tenant.GetManifest().Name, mismatchInterval)
	}
	err := apply()
	if code := failure.CodeOf(err); isRelative && (code == failure.SourceDiverged || code == failure.InvalidRequest) {
		f.mismatches.AllowN(now, 1)
	}
	return err
}
