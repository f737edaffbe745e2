package metrics

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func scrapeMetrics(t *testing.T, tenants ...adminapi.TenantStatus) string {
	exporter := NewExporter(func() Snapshot {
		return Snapshot{Tenants: tenants, VerifyInterval: time.Hour, StoreRequests: map[string]uint64{"PUT": 1, "GET": 2}}
	})
	exporter.ObserveRequest("fork", http.StatusOK, time.Second)
	recorder := httptest.NewRecorder()
	exporter.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	require.Equal(t, http.StatusOK, recorder.Code, recorder.Body.String())
	return recorder.Body.String()
}

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile("../../../" + path)
	require.NoError(t, err)
	return string(content)
}

func TestTenantsAreAggregated(t *testing.T) {
	now, old := time.Now(), time.Now().Add(-3*time.Hour)
	lines := strings.Split(scrapeMetrics(t,
		adminapi.TenantStatus{Protected: true, CreatedAt: now, LagSeconds: 2},
		adminapi.TenantStatus{Protected: true, CreatedAt: old, VerifiedAt: &now, SnapshotPendingSince: &old},
		adminapi.TenantStatus{CreatedAt: old, LagSeconds: 7.5, Lost: make([]adminapi.Range, 2)},
		adminapi.TenantStatus{DeletedAt: &now, LagSeconds: 100}), "\n")
	assert.Subset(t, lines, []string{
		"bilberry_tenants 3", "bilberry_backup_lag_max_seconds 7.5", "bilberry_tenants_unprotected 1",
		`bilberry_tenants_lagging{over_seconds="1"} 2`, `bilberry_tenants_lagging{over_seconds="2"} 1`,
		"bilberry_tenants_verification_overdue 1", "bilberry_snapshots_pending 1", "bilberry_tenants_with_lost_ranges 1",
	})
}

func TestSilentSourceIsNoLagOfItsNode(t *testing.T) {
	describeSource := func(state adminapi.SourceState, uncapturedCount int) adminapi.SourceStatus {
		return adminapi.SourceStatus{Source: &adminapi.Source{State: state}, Uncaptured: make([]adminapi.Range, uncapturedCount)}
	}
	lines := strings.Split(scrapeMetrics(t,
		adminapi.TenantStatus{LagSeconds: 3, SourceStatus: describeSource(adminapi.SourceFollowing, 2)},
		adminapi.TenantStatus{LagSeconds: 900, SourceStatus: describeSource(adminapi.SourceSilent, 0)}), "\n")
	assert.Subset(t, lines, []string{
		"bilberry_tenants_followed 2", "bilberry_tenants_source_silent 1", "bilberry_tenants_with_uncaptured_periods 1",
		"bilberry_backup_lag_max_seconds 3",
	})
}

func TestSeriesCountIsIndependentOfTenantCount(t *testing.T) {
	exposition := scrapeMetrics(t, slices.Repeat([]adminapi.TenantStatus{{Name: "shop"}}, 2500)...)
	assert.Equal(t, strings.Count(scrapeMetrics(t), "\nbilberry_"), strings.Count(exposition, "\nbilberry_"))
	assert.NotContains(t, exposition, "shop")
	problems, err := promlint.New(strings.NewReader(exposition)).Lint()
	require.NoError(t, err)
	assert.Empty(t, problems)
}

func TestAlertsDashboardAndRunbookUseExistingMetrics(t *testing.T) {
	namePattern := regexp.MustCompile(`bilberry_[a-z_]+`)
	recorder := httptest.NewRecorder()
	NewMirrorHandler(func() adminapi.MirrorStatus { return adminapi.MirrorStatus{} }).
		ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	exported := namePattern.FindAllString(scrapeMetrics(t)+recorder.Body.String(), -1)
	for _, path := range []string{"deploy/prometheus/alerts.yaml", "deploy/grafana/dashboard.json", "docs/operate/runbook.md"} {
		assert.Subset(t, exported, namePattern.FindAllString(readRepositoryFile(t, path), -1), path)
	}
}

func TestEveryAlertHasARunbookEntry(t *testing.T) {
	headings := strings.Split(readRepositoryFile(t, "docs/operate/runbook.md"), "\n")
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRepositoryFile(t, "deploy/prometheus/alerts.yaml"), -1)
	require.NotEmpty(t, alerts)
	for _, alert := range alerts {
		assert.True(t, slices.Contains(headings, "### "+alert[1]), alert[1])
	}
}
