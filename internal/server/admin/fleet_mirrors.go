package admin

import (
	"context"
	"net/http"
	"sync"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

// fetchMirrors asks the mirror processes, since a node has no credentials of their bucket. It sends them no secret.
func (h *Handler) fetchMirrors(ctx context.Context) []adminapi.FleetMirror {
	ctx, cancel := context.WithTimeout(ctx, fleetNodeTimeout)
	defer cancel()
	mirrors := make([]adminapi.FleetMirror, len(h.gateway.Config.MirrorURLs))
	var calls sync.WaitGroup
	for index, url := range h.gateway.Config.MirrorURLs {
		calls.Go(func() {
			process := client.New(url, "", client.Options{})
			status, err := client.Call[adminapi.MirrorStatus](
				ctx,
				process,
				http.MethodGet,
				adminapi.MirrorStatusPath,
				nil,
			)
			if mirrors[index].URL = url; err != nil {
				mirrors[index].Error = err.Error()
			} else {
				mirrors[index].Status = &status
			}
		})
	}
	calls.Wait()
	return mirrors
}
