package transfer

import (
	"context"

	"bilberry.dev/bilberry/internal/store/timerecord"
)

// joinRequest is the request of attachMethod.
type joinRequest struct {
	attachRequest
	// Unchecked has the commits that may follow a pause which slow answers of the store hide.
	Unchecked []timerecord.UncheckedCommits `json:",omitempty"`
}

// newJoinRequest follows the publication of the detachment.
func (h *handoff) newJoinRequest() joinRequest {
	request := joinRequest{attachRequest: attachRequest{h.tenant.ID(), h.owner}}
	if observer := h.service.Log.TimeObserver; observer != nil {
		uncheckedAfter := h.service.Stream.GetUncheckedAfter()
		request.Unchecked = observer.ListUnchecked(request.Tenant, h.endedAt, h.end.Start.Time, uncheckedAfter)
	}
	return request
}

// joinForMove is attachForMove. It returns once this node's stream has the ranges of request.Unchecked.
func (s *Service) joinForMove(ctx context.Context, request joinRequest) (struct{}, error) {
	if len(request.Unchecked) == 0 {
		return s.attachForMove(ctx, request.attachRequest)
	}
	observer := s.Log.TimeObserver
	received := observer.ReadMoment()
	_, err := s.attachForMove(ctx, request.attachRequest)
	if err == nil {
		observer.InheritUnchecked(request.Tenant, request.Unchecked, received)
		err = s.Stream.Flush(ctx, request.Tenant)
	}
	return struct{}{}, err
}
