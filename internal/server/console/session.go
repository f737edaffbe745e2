package console

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	sessionCookieName = "bilberry_session"
	sessionLifetime   = 8 * time.Hour
	maxLoginBytes     = 4 << 10
	loginReadTimeout  = 10 * time.Second
)

// sessionManager issues signed session cookies. They need no server state, so every node accepts them.
type sessionManager struct {
	clusterSecret string
	signingKey    []byte
}

func newSessionManager(adminToken, clusterSecret string) sessionManager {
	return sessionManager{clusterSecret: clusterSecret, signingKey: deriveSigningKey(adminToken, clusterSecret)}
}

// deriveSigningKey depends on both secrets, so that a change of either ends all sessions.
func deriveSigningKey(adminToken, clusterSecret string) []byte {
	mac := hmac.New(sha256.New, []byte(clusterSecret))
	mac.Write([]byte("bilberry console session\x00" + adminToken))
	return mac.Sum(nil)
}

func (m sessionManager) signSession(expiresAt time.Time) (string, error) {
	return jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(expiresAt)}).SignedString(m.signingKey)
}

func (m sessionManager) serveLogin(writer http.ResponseWriter, request *http.Request) {
	var body struct{ Token string }
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(loginReadTimeout)) // Fails only without a connection.
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxLoginBytes)).Decode(&body); err != nil {
		writeError(writer, failure.Errorf(failure.InvalidRequest, `expected {"token": "..."} of at most %d bytes`, maxLoginBytes))
		return
	}
	if !hmac.Equal(deriveSigningKey(body.Token, m.clusterSecret), m.signingKey) {
		writeError(writer, failure.Errorf(failure.Forbidden, "this is not the admin token of the cluster"))
		return
	}
	session, err := m.signSession(time.Now().Add(sessionLifetime))
	if err != nil {
		writeError(writer, err)
		return
	}
	writeSessionCookie(writer, request, session, int(sessionLifetime.Seconds()))
}

func serveLogout(writer http.ResponseWriter, request *http.Request) {
	writeSessionCookie(writer, request, "", -1)
}

func writeSessionCookie(writer http.ResponseWriter, request *http.Request, value string, maxAgeSeconds int) {
	http.SetCookie(writer, &http.Cookie{
		Name: sessionCookieName, Value: value, Path: apiPrefix, MaxAge: maxAgeSeconds, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		// Origin has the browser's scheme when a proxy terminates TLS.
		Secure: request.TLS != nil || strings.HasPrefix(request.Header.Get("Origin"), "https:"),
	})
	serveEmptyObject(writer, request)
}

func (m sessionManager) hasSession(request *http.Request) bool {
	cookie, err := request.Cookie(sessionCookieName)
	if err == nil {
		_, err = jwt.Parse(cookie.Value, func(*jwt.Token) (any, error) { return m.signingKey, nil },
			jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithExpirationRequired())
	}
	return err == nil
}

// requireSession also refuses a GET from another origin, because a download is expensive.
func (m sessionManager) requireSession(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch site := request.Header.Get("Sec-Fetch-Site"); {
		case site == "same-site" || site == "cross-site":
			refuseCrossOrigin(writer, request)
		case !m.hasSession(request):
			writeError(writer, failure.Errorf(failure.Unauthorized, "the session is missing or has expired; sign in again"))
		default:
			next.ServeHTTP(writer, request)
		}
	})
}
