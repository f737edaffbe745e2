package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const adminToken, clusterSecret = "test-admin-token", "test-cluster-secret"

// sendRequest returns the response, and the request that reached the admin API, if any.
func sendRequest(method, path, body string, header http.Header) (response *http.Response, forwarded *http.Request) {
	api := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		forwarded = request
		_, _ = writer.Write([]byte("{}"))
	})
	request, recorder := httptest.NewRequest(method, Path+path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header = header
	NewHandler(Options{API: api, AdminToken: adminToken, ClusterSecret: clusterSecret}).ServeHTTP(recorder, request)
	return recorder.Result(), forwarded
}

func newSessionHeader(t *testing.T, token string, lifetime time.Duration) http.Header {
	session, err := newSessionManager(Options{AdminToken: token, ClusterSecret: clusterSecret}).signSession("", time.Now().Add(lifetime))
	require.NoError(t, err)
	return http.Header{"Cookie": {sessionCookieName + "=" + session}}
}

func TestOnlyTheAdminTokenStartsASession(t *testing.T) {
	for body, expected := range map[string]int{
		`{}`: 403, `{"token": "` + clusterSecret + `"}`: 403, `token`: 400, `{"token": "` + strings.Repeat("x", maxLoginBytes) + `"}`: 400,
	} {
		response, _ := sendRequest("POST", "api/session", body, nil)
		require.Equal(t, expected, response.StatusCode)
		require.Empty(t, response.Cookies())
	}
	response, _ := sendRequest("POST", "api/session", `{"token": "`+adminToken+`"}`, http.Header{"Origin": {"https://example.com"}})
	cookie := response.Cookies()[0]
	require.Contains(t, cookie.Raw, "HttpOnly; Secure; SameSite=Strict")

	_, forwarded := sendRequest("GET", "api/v1/fleet", "", http.Header{"Cookie": {cookie.Name + "=" + cookie.Value}, "Bilberry-Peer-Secret": {"x"}})
	require.Equal(t, "/v1/fleet", forwarded.URL.RequestURI())
	require.Equal(t, "Bearer "+adminToken, forwarded.Header.Get("Authorization"))
	require.Empty(t, forwarded.Header.Get("Bilberry-Peer-Secret"))
}

func TestForwardedRoutesNeedACurrentSessionAndTheSameOrigin(t *testing.T) {
	refused := []http.Header{nil, newSessionHeader(t, adminToken, -time.Minute), newSessionHeader(t, "previous-token", time.Hour)}
	for _, site := range []string{"same-site", "cross-site"} {
		header := newSessionHeader(t, adminToken, time.Hour)
		header.Set("Sec-Fetch-Site", site)
		refused = append(refused, header)
	}
	checkRoute := func(method, path string) {
		_, forwarded := sendRequest(method, "api"+path, "", newSessionHeader(t, adminToken, time.Hour))
		require.NotNil(t, forwarded, path)
		for _, header := range refused {
			response, forwarded := sendRequest(method, "api"+path, "", header)
			require.Contains(t, []int{401, 403}, response.StatusCode, path)
			require.Nil(t, forwarded, path)
		}
	}
	checkRoute("GET", "/v1/tenants/shop/download")
	checkRoute("POST", "/query/shop/7")
	for _, route := range forwardedRoutes {
		method, path, _ := strings.Cut(route, " ")
		checkRoute(method, path)
	}

	header := newSessionHeader(t, adminToken, time.Hour)
	header.Set("Origin", "http://example.com:8080")
	response, _ := sendRequest("POST", "api/v1/tenants/shop/restore", "{}", header)
	require.Equal(t, http.StatusForbidden, response.StatusCode)
}

func TestASessionReachesNoOtherRoute(t *testing.T) {
	for _, route := range []string{
		"DELETE v1/tenants/shop", "POST v1/tenants/shop/tokens", "POST db/shop/v2/pipeline", "POST v1/nodes/a/accept-loss",
		"GET debug/pprof/", "GET v1/tenants/shop/point/../export", "POST query/shop/latest", "POST query/shop/",
	} {
		method, path, _ := strings.Cut(route, " ")
		_, forwarded := sendRequest(method, "api/"+path, "", newSessionHeader(t, adminToken, time.Hour))
		require.Nil(t, forwarded, route)
	}
	_, forwarded := sendRequest("GET", "api/v1/tenants/shop%2Fexport", "", newSessionHeader(t, adminToken, time.Hour))
	require.Equal(t, "/v1/tenants/shop%2Fexport", forwarded.URL.EscapedPath())
}

func TestAQueryReachesOnlyAPastPoint(t *testing.T) {
	for name, expected := range map[string]string{"shop": "/db/shop@7/v2/pipeline", "shop%2Fv2%2Fpipeline%3F": "/db/shop%2Fv2%2Fpipeline%3F@7/v2/pipeline"} {
		_, forwarded := sendRequest("POST", "api/query/"+name+"/7?txid=8", "{}", newSessionHeader(t, adminToken, time.Hour))
		require.Equal(t, expected, forwarded.URL.RequestURI())
	}
}

func TestParsePastTime(t *testing.T) {
	now := time.Date(2026, 11, 10, 23, 30, 0, 0, time.UTC) // November 11 at +01:00
	for text, expected := range map[string]string{
		"14:03:07 yesterday":         "2026-11-10T13:03:07Z",
		"14:03:07 yesterday UTC":     "2026-11-09T14:03:07Z",
		" Yesterday at 14:03 ":       "2026-11-10T13:03:00Z",
		"2026-07-01T14:03:07.25":     "2026-07-01T13:03:07.25Z",
		"2026-07-01 14:03:07 -05:00": "2026-07-01T19:03:07Z",
		"3:27 pm yesterday":          "2026-11-10T14:27:00Z",
		"12:05:09\u202fAM":           "2026-11-10T23:05:09Z",
		"yesterday 12 p.m. UTC":      "2026-11-09T12:00:00Z",
		"10m ago":                    "2026-11-10T23:20:00Z",
	} {
		actual, err := parsePastTime(text, "+01:00", now)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual.Format(time.RFC3339Nano), text)
	}
	for text, expected := range map[string]string{
		"today 14:00": "future", "14:00": "future", "yesterday": "no time of day", "15:27 pm": "must be 1 to 12",
	} {
		_, err := parsePastTime(text, "+01:00", now)
		require.ErrorContains(t, err, expected)
	}
	_, err := parsePastTime("now", "Europe/Berlin", now)
	require.ErrorContains(t, err, "expected one such as +01:00")
}
