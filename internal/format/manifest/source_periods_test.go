package manifest_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestExcessPeriodsKeepTheLongestCapturedTimes(t *testing.T) {
	m := &manifest.Manifest{Source: &manifest.Source{}}
	m.AddSourcePeriod(manifest.SourcePeriod{Range: chain.Range{FromTime: 1, ToTime: 2}})
	for index := range chain.Time(1100) {
		m.AddSourcePeriod(manifest.SourcePeriod{Range: chain.Range{FromTime: 1000 + 10*index, ToTime: 1001 + 10*index}})
	}
	_, isRefused := m.Source.FindPeriod(500)
	require.False(t, isRefused)
	var err error
	if _, isRefused = m.Source.FindPeriod(1005); isRefused {
		err = errors.New("a captured time is in a period")
	}
	knownbug.ExpectFailure(t, "w510", "a captured time is in a period", err)
}
