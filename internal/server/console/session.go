package console

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	sessionCookieName = "bilberry_session"
	sessionLifetime   = 8 * time.Hour
	maxLoginBytes     = 4 << 10
	loginReadTimeout  = 10 * time.Second
	// sessionIDHeader has the session whose caller the page shows. A sign-in in another tab replaces the cookie.
	sessionIDHeader = "Bilberry-Session-Id"
)

// sessionManager issues signed session cookies. They need no server state, so every node accepts them.
type sessionManager struct {
	Options
	signingKey []byte
	// sealer encrypts the staff token of a session, which must not be taken from a cookie that expires before it.
	sealer cipher.AEAD
}

// sessionClaims is the content of a cookie. SealedToken is empty in a session of the admin token.
type sessionClaims struct {
	jwt.RegisteredClaims
	SealedToken []byte `json:"token,omitempty"`
}

type tokenKey struct{}

func newSessionManager(options Options) sessionManager {
	// Neither constructor fails for a key of 32 bytes.
	block, _ := aes.NewCipher(deriveKey("token", options.AdminToken, options.ClusterSecret))
	sealer, _ := cipher.NewGCMWithRandomNonce(block)
	return sessionManager{Options: options, signingKey: deriveKey("session", options.AdminToken, options.ClusterSecret), sealer: sealer}
}

// deriveKey depends on both secrets, so that a change of either ends all sessions.
func deriveKey(purpose, adminToken, clusterSecret string) []byte {
	mac := hmac.New(sha256.New, []byte(clusterSecret))
	mac.Write([]byte("bilberry console " + purpose + "\x00" + adminToken))
	return mac.Sum(nil)
}

// signSession takes an empty staffToken for a session of the admin token.
func (m sessionManager) signSession(staffToken string, expiresAt time.Time) (string, error) {
	claims := sessionClaims{RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(expiresAt)}}
	key := m.signingKey
	if staffToken != "" {
		claims.SealedToken, key = m.sealer.Seal(nil, nil, []byte(staffToken), nil), m.getStaffKey()
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(key)
}

// getStaffKey signs the sessions of staff, which an earlier release would otherwise take for those of the admin token.
func (m sessionManager) getStaffKey() []byte {
	return deriveKey("staff session", m.AdminToken, m.ClusterSecret)
}

// checkStaffToken asks the API whether token is a valid staff token.
func (m sessionManager) checkStaffToken(login *http.Request, token string) error {
	var caller adminapi.Caller
	request, response := httptest.NewRequestWithContext(login.Context(), http.MethodGet, "/v1/caller", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	m.API.ServeHTTP(response, request)
	switch code := response.Code; {
	case code >= http.StatusTooManyRequests:
		return failure.Errorf(failure.Unavailable, "the node cannot check a staff token now; try again, or use the admin token")
	case code != http.StatusOK || json.Unmarshal(response.Body.Bytes(), &caller) != nil || !caller.Role.IsStaffRole():
		return failure.Errorf(failure.Forbidden, "this is not the admin token of the cluster, nor a valid staff token")
	}
	return nil
}

func (m sessionManager) serveLogin(writer http.ResponseWriter, request *http.Request) {
	var body struct{ Token string }
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(loginReadTimeout)) // Fails only without a connection.
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxLoginBytes)).Decode(&body); err != nil {
		writeError(writer, failure.Errorf(failure.InvalidRequest, `expected {"token": "..."} of at most %d bytes`, maxLoginBytes))
		return
	}
	var staffToken, session string
	var err error
	if !hmac.Equal(deriveKey("session", body.Token, m.ClusterSecret), m.signingKey) {
		staffToken = body.Token
		err = m.checkStaffToken(request, staffToken)
	}
	if err == nil {
		session, err = m.signSession(staffToken, time.Now().Add(sessionLifetime))
	}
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

// findToken returns the token with which the session of request has signed in, or "" without a session.
func (m sessionManager) findToken(request *http.Request) string {
	cookie, err := request.Cookie(sessionCookieName)
	if err != nil {
		return ""
	}
	var claims sessionClaims
	selectKey := func(*jwt.Token) (any, error) {
		if len(claims.SealedToken) > 0 {
			return m.getStaffKey(), nil
		}
		return m.signingKey, nil
	}
	_, err = jwt.ParseWithClaims(cookie.Value, &claims, selectKey, jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithExpirationRequired())
	if err != nil {
		return ""
	} else if len(claims.SealedToken) == 0 {
		return m.AdminToken
	}
	token, _ := m.sealer.Open(nil, nil, claims.SealedToken, nil) // A failure returns no token.
	return string(token)
}

// getSessionToken returns the token of a request that has passed requireSession.
func getSessionToken(request *http.Request) string {
	token, _ := request.Context().Value(tokenKey{}).(string)
	return token
}

// deriveSessionID identifies token without revealing it.
func (m sessionManager) deriveSessionID(token string) string {
	return hex.EncodeToString(deriveKey("session id", token, m.ClusterSecret))
}

func (m sessionManager) serveSessionID(writer http.ResponseWriter, request *http.Request) {
	writeJSON(writer, http.StatusOK, map[string]string{"id": m.deriveSessionID(getSessionToken(request))})
}

// requireSession also refuses a GET from another origin, because a download is expensive.
func (m sessionManager) requireSession(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		expectedID := request.Header.Get(sessionIDHeader)
		switch site, token := request.Header.Get("Sec-Fetch-Site"), m.findToken(request); {
		case site == "same-site" || site == "cross-site":
			refuseCrossOrigin(writer, request)
		case token == "":
			writeError(writer, failure.Errorf(failure.Unauthorized, "the session is missing or has expired; sign in again"))
		case expectedID != "" && expectedID != m.deriveSessionID(token):
			writeError(writer, failure.Errorf(failure.Unauthorized, "a sign-in with another token has replaced the session of this page"))
		default:
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), tokenKey{}, token)))
		}
	})
}
