package emulator

import (
	"crypto/hmac"
	"encoding/json"
	"net/http"
	"net/netip"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	controlPrefix = "/_emulator/"
	faultsPath    = controlPrefix + "faults"
	damagePath    = controlPrefix + "damage"
	statsPath     = controlPrefix + "stats"
)

func (s *Server) newControlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT "+faultsPath, s.wrapControlCall(s.handleFaults))
	mux.Handle("POST "+damagePath, s.wrapControlCall(s.handleDamage))
	mux.Handle("GET "+statsPath, s.wrapControlCall(func(*http.Request) (any, error) { return s.ReadStats() }))
	return http.NewCrossOriginProtection().Handler(mux)
}

func (s *Server) wrapControlCall(call func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var result any
		err := s.authorizeControlCall(request)
		if err == nil {
			result, err = call(request)
		}
		writer.Header().Set("Content-Type", "application/json")
		if err != nil {
			writer.WriteHeader(adminapi.GetStatusCode(failure.CodeOf(err)))
			result = failure.From(err)
		}
		_ = json.NewEncoder(writer).Encode(result) // An error means that the client disconnected.
	}
}

func (s *Server) authorizeControlCall(request *http.Request) error {
	peer, err := netip.ParseAddrPort(request.RemoteAddr)
	expected := "Bearer " + s.options.Credentials.SecretAccessKey
	if err == nil && peer.Addr().IsLoopback() || hmac.Equal([]byte(request.Header.Get("Authorization")), []byte(expected)) {
		return nil
	}
	return failure.Errorf(failure.Unauthorized, "a control call from another machine needs the secret access key as its bearer token")
}

func (s *Server) handleFaults(request *http.Request) (any, error) {
	var plan FaultPlan
	if err := readJSONBody(request, &plan); err != nil {
		return nil, err
	}
	return plan, s.SetFaults(plan.Seed, plan.Rules...)
}

func (s *Server) handleDamage(request *http.Request) (any, error) {
	var damage Damage
	if err := readJSONBody(request, &damage); err != nil {
		return nil, err
	}
	return damage, s.Damage(damage)
}

func readJSONBody(request *http.Request, document any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, maxDocumentSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(document); err != nil {
		return failure.Errorf(failure.InvalidRequest, "invalid JSON body: %w", err)
	}
	return nil
}
