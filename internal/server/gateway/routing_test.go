package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
)

// failoverRouter has a shared lookup that fails at timeoutTime. A later lookup finds the owner.
type failoverRouter struct {
	Router
	timeoutTime time.Time
}

func (b failoverRouter) Route(context.Context, string, bool) (Route, error) {
	if remaining := time.Until(b.timeoutTime); remaining > 0 {
		time.Sleep(remaining)
		return Route{}, failure.Errorf(failure.Unavailable, "no owner")
	}
	return Route{Owner: peer.Address{Node: "new owner"}}, nil
}

func TestRequestThatJoinsALookupKeepsItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for remaining, expected := range map[time.Duration]failure.Code{time.Second: "", defaultRouteTimeout: failure.Unavailable} {
			router := failoverRouter{timeoutTime: time.Now().Add(remaining)}
			g := &Gateway{Options: Options{Router: router}, RouteTimeout: defaultRouteTimeout}
			require.Equal(t, expected, failure.CodeOf(getError(g.findRoute(t.Context(), "shop", false))))
		}
	})
}
