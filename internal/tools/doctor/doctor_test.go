package doctor

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func listFailedChecks(checks []Check) (names []string) {
	for _, check := range checks {
		if !check.OK {
			names = append(names, check.Name)
		}
	}
	return names
}

func TestHealthyStorePassesAndIsLeftEmpty(t *testing.T) {
	store := memstore.New()
	assert.Empty(t, listFailedChecks(CheckStore(t.Context(), store)))
	assert.Empty(t, store.Keys())
}

func TestMissingPermissionIsNamed(t *testing.T) {
	for method, expected := range map[string]string{"PUT": "store write", "GET": "store read", "LIST": "store list", "DELETE": "store delete"} {
		store := memstore.New()
		store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == method {
				return errors.New("access denied")
			}
			return apply()
		})
		assert.Contains(t, listFailedChecks(CheckStore(t.Context(), store)), expected)
	}
}

func TestClockComparisonAllowsForTheRoundTrip(t *testing.T) {
	start := time.Now()
	end := start.Add(10 * time.Second)
	assert.NoError(t, CompareClock("node1", start.Add(5*time.Second), start, end))
	assert.ErrorContains(t, CompareClock("node1", start.Add(-time.Minute), start, end), "by 1m0s")
	assert.ErrorContains(t, CompareClock("node1", end.Add(time.Minute), start, end), "by 1m0s")
}

func TestDiskCheck(t *testing.T) {
	settings := config.Config{DataDir: filepath.Join(t.TempDir(), "not", "created")}
	assert.True(t, CheckDisk(settings).OK)
	assert.NoDirExists(t, settings.DataDir)
	settings.MinFreeDiskBytes = math.MaxInt64
	assert.Contains(t, CheckDisk(settings).Detail, "min_free_disk_bytes")
}
